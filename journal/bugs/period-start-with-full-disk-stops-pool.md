# One full disk stops a pool without servers when its period starts

**Found by** an independent test of the real programs.

**Cause.** All voters restart at a period's start or end, and may then need each other. One with under 64 MiB free waited for space, although
it had run until then.

**Fix.** A site whose stored view gives it a vote or a replica starts anyway, unless a write has failed since it last had space. If one fails
later, that is one crash.

**Test.** `test_voter_with_a_nearly_full_disk_resumes_the_cluster` in tests/cluster/test_bad_desktops.py.
