# A fault scenario demanded progress after the failure of both replicas

**Found by** fault seed 7330001879, in the [last check of 0.7.0](../final-check-0.7.0.md).

**Symptom.** "The cluster does not become stable": 13 durable shards waited for a destroyed machine.

**Cause.** The scenario was wrong, and the runtime right.

| Time | Step |
|---|---|
| 9.0587 s | A bit flips in a value that site 0 has queued for its disk |
| 9.0601 s | The machine of site 1 is destroyed |
| 9.0741 s | Site 0 finds the mismatch when it writes the value, and exits, as [documented](../../docs/checksums.md#repair) |

The 13 shards had their replicas on those two sites. A restarted site cannot prove that its disk is current, so [they wait](../../docs/recovery.md) for the other disk or for `neap recover`.
P6 excludes that case. The scenario does too: it injects no crash while the loss of a disk is being repaired, and counts corruption as a crash. But this crash came 15 ms
after its fault, and the disk was destroyed in between.

**Fix.** A scenario that demands progress destroys no disk for one second after it has flipped a bit. That is its existing margin for the slowest disk's sync.
Scenarios with unlimited disk losses still combine both faults, and check every answer.

**Test.** `test_recovery.py` covers the wait for both disks and the recovery from one restarted replica.

**Status.** Fixed, in the scenario.
