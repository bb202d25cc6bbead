# name-plus-plus

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** The item name `++` is a usage error.

**Cause.** CLI11 reads it as the end of a subcommand, and has no setting against that.

**Fix.** Such an argument gets a null character for the parser, which every option removes again.

**Test.** `test_two_plus_signs_are_an_item_name` in tests/cluster/test_operands.py.
