# name-plus-plus

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** The item name `++` is a usage error.

**Cause**, by the tester's reading. CLI11 reads it as the end of a subcommand.

**Status.** Open.

**Test.** `test_two_plus_signs_are_an_item_name` in tests/cluster/test_known_commands.py, expected to fail.
