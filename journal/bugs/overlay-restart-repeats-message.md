# The overlay could repeat or drop a message around a restart

Found by reading, in the third check of [independent-check.md](../independent-check.md). It was never seen in a run.

**Cause.** `OverlayRouter` kept one set of packet counts for each site, and reset it whenever another process of that site was named. After a
restart, packets name the new process while the view still names the old one, so the counts of the new one were lost again and again.

**Fix.** The counts are kept for each process. Packets for a process that the view has replaced are discarded at their timeout.

**Test.** `OverlayRestart.StreamsOfTwoProcessesOfASiteAreIndependent`.
