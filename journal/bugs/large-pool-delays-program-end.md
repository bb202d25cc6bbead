# A large pool could delay a program's end by seconds

**Found by** `HotItems.UpdatesAndCommutativeWritesFillTheLinkOfTheOwner`, after unrelated changes had shifted the simulator's timing.

**Symptom.** On 120 sites, all tasks had run after 2.6 s, but the program ended after 5.2 s.

**Cause.** A new connection shortens a route of the overlay, so a packet can overtake an earlier one. The receiver dropped it, and all
later ones. A coordinator with no dials left repeated them, with its termination probe, only after 2.8 s.

**Fix.** The receiver keeps such packets until the gap is filled. Of the pools of 106 to 135 sites, two measured about 1,540 updates a
second before, and the slowest measures 3,140 now.

**Cost.** Memory for up to 64 packets of each sender and priority.

**Test.** That test, and `Overlay.APacketThatOvertakesAnotherNeedsNoTimeout`.
