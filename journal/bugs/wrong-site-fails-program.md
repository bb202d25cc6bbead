# One site that computes wrongly can fail a program

**Found by** the comparison of the documents at 7f9a980. P8 says that no one machine fails a program.

**Symptom.** A wrong result failed a `--durable` program. In a pool of two, the third mismatch failed any program.

**Cause.** A durable program may have written named items, so a restart could apply its effects twice. Two sites cannot outvote each other.

**Fix.**

- Each shard saves, in the batch of the write, whether the attempt has changed a named item there. After a wrong result the coordinator stops all
  shards, as it did for the failure, and restarts the program without the faulty site if none has. An attempt from an earlier release counts as having written.
- Each attempt of a durable program has its own tag in depth marks. Otherwise a shard would drop the second attempt's marks as those of an ended program, and miss races.
- In a pool of two, the program waits up to 5 minutes for a third site. An impure module that disagrees with itself on both sites still fails at once.

**What failed.** At first a program could wait repeatedly. In seed 12000000030 a broken third site ended each wait for a moment, so it now waits once.
The independent test of the core found that replacing the faulty site did not end the wait. It now does.

**Cost.** Disk format and wire protocol 7. Without a third site, the failure comes 5 minutes later.

**Tests.** `DurableWrongResult`, `DurableRestart`, `PoolOfTwo`, `FaultSimulation.DurableRestartSeeds` and `test_durable_program_restarts_after_a_wrong_result`.

**Status.** Open for a durable program that has already changed a named item. Clients may have read that value, which may itself be wrong, so neither
a rollback nor a restart is sound. Only verifying all earlier tasks before each such write would avoid that.
`KnownBug.WrongSiteFailsNoDurableProgramThatHasChangedANamedItem` is expected to fail.
