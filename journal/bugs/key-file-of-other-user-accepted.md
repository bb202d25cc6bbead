# key-file-of-other-user-accepted

**Found by** an independent test of the real programs.

**Symptom.** A site accepts a key file that another user owns.

**Cause.** Only the file's mode was checked.

**Fix.** A site also requires that the file belongs to its effective user or to root.

**Cost.** A site that root starts with another user's key file now exits 1, and says how to fix that.

**Test.** `test_site_refuses_the_key_file_of_another_user` in tests/cluster/test_operands.py.
