# wrong-exit-codes

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** Some usage errors exit 1, and a second `neap remove` exits 0.

**Cause**, by the tester's reading. Values are checked after parsing, and removals are acknowledged again.

**Status.** Open.

**Test.** `test_absent_configuration_file_is_a_usage_error` in tests/cluster/test_known_commands.py, expected to fail.
