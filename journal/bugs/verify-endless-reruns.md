# verify-endless-reruns

**Found by** the independent test of execution at 7f9a980.

**Symptom.** A `--verify` program ran again and again if one of its tasks fitted only one of two sites.

**Cause.** The retry put both sites into one run. `select_sites` forgot a run that left no site for its partner, so the count of runs
never reached its limit.

**Fix.** Only a quarantine erases a run. The pairs are derived from the whole list, and a run that shares a site with its predecessor
opens a new pair, in the other half of the pool. The fourth run without a partner ends the program, and the error names
`--worker-memory`. No two disjoint runs exist in such a pool, so only a forecast with optional verification can succeed: it does if
all four outputs are equal, and is reported as not verified.

**Cost.** Four whole runs before that end. Fewer would fail programs whose runs overlapped only because of leaves.

**Test.** `VerifiedProgram.EndsIfOneOfTwoSitesCannotRunATask`.
