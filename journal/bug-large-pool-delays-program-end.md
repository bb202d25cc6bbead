# A large pool can delay a program's end by seconds

**Found by** `HotItems.UpdatesAndCommutativeWritesFillTheLinkOfTheOwner`, after unrelated changes had shifted the simulator's timing.

**Symptom.** On 120 sites, all tasks had run after at most 2.6 s, but the program ended after 5.2 s. Meanwhile `explain` said that two shards did
not answer. So the test measured 1,480 updates a second. With 118, 119 or 121 sites it measures 3,160 to 3,210.

**Cause.** Not traced. Required audits are ruled out. The overlay's limited rate of dials after late acknowledgements would fit.

**Status.** Open.

**Test.** That test, with the same seed and limit, is expected to fail.
