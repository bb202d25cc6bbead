# A leaver sent its departing tiles to its backup too

**Found by** the review of the changed tests of 0.5.0: `LeaverSendsATileToItsNewOwnerOnly` had to pass at only one of eight instants, without audits.

**Symptom.** A leaver sent up to 2.17 times the bytes of its tiles, and exceeded the limit of 1.8 at five of the eight instants (four with audits).

**Cause.** A flush is due sooner the smaller the state is. Once most tiles had left, it became due for those that were still in flight.

**Fix.** While a shard evacuates its tiles or awaits their receipts, it starts only overdue flushes, such as those of checkpoints. Its site runs no task then, or for
at most 3 s, so a replay hardly grows.

**Test.** `Lineage.LeaverSendsATileToItsNewOwnerOnly` requires the limit at all eight instants with audits, and at the first without. That includes the cases of 7f9a980 and a238824.
