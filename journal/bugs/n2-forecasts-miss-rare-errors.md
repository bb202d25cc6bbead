# N2 and N12: a single miscomputation changes a forecast

**Found by** reading the documented limits of audits and checksums at 7f9a980.

**Symptom.** A rare wrong result, or damage to a task's scratch memory, was published with exit code 0 in 99 of 100 cases.

**Cause.** Only a second run shows it, and a forecast had one only with `--verify`.

**Fix.** `neap-flood run` on a cluster verifies by default. The default is *optional* verification, so that a pool with one working
site still finishes; the command then warns, and its files are the same. The coordinator decides that at the end of the run, not the
client at the submission: in the evening, forecasts are submitted before the desktops join. Because such a run may be published
alone, verified runs now have required audits too. Progress, run time and finish estimates count all runs, and the second run is no
longer an event in the history.

**Cost.** Twice the task time: `bench/baseline.py --seed 31 --sites 24` took 35 to 38 s, and 73 to 76 s with `--verify`, before this
change. `--no-verify` restores the former behaviour, and the benchmarks use it.

**Test.** tests/cluster/test_verification.py, and the tests of `Verification` and `VerifiedProgram` that end in `Optional`.
