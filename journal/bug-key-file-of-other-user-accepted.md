# key-file-of-other-user-accepted

**Found by** an independent test of the real programs.

**Symptom.** A site accepts a key file that another user owns.

**Cause**, by the tester's reading. Only the file's mode is checked.

**Status.** Open.

**Test.** `test_site_refuses_the_key_file_of_another_user` in tests/cluster/test_known_commands.py, expected to fail.
