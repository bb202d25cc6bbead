# key-change-forgets-failed-detach

**Found by** the independent test of the operator's tools at caf1e16.

**Symptom.** `run --detach` failed with an old or missing key. Once the key had arrived, `collect` published the earlier forecast.

**Cause.** The pending attempt was stored under a hash of the key's bytes.

**Fix.** It is also stored under a hash of the key file's path. If both change, it is another cluster to the tool, as in
[known-n18-unknown-later-run](known-n18-unknown-later-run.md).

**Test.** `test_collect_refuses_a_name_whose_latest_attempt_lacked_the_key` in tests/cluster/test_flood_publication.py.
