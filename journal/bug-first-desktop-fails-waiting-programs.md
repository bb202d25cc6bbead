# first-desktop-fails-waiting-programs

**Found by** an independent test of the real programs.

**Symptom.** A bad desktop fails programs while it is the only site with workers.

**Cause**, by the tester's reading. `list_next_sites` ignores sites that have left.

**Status.** Open.

**Test.** `test_first_site_with_workers_does_not_fail_a_program` in tests/cluster/test_known_programs.py, expected to fail.
