# A partial partition could stall a large pool for seconds

**Found by** `PartialPartition.StallsAStencilForUnderOneSecond`, which unrelated changes made fail or pass.

**Symptom.** With 12 of 112 sites cut off from 36 others, a stencil lost 2.4 to 2.8 s for 3 of 13 seeds, and under 0.3 s for the others.

**Cause.** The overlay takes many timeouts for overload, and then waits 1.8 s and 3 s before it leaves a route. Blocked links cause such timeouts too.

**Fix.** A site that knows of blocked links, and has seen no overload, is not limited by that budget. The twelve other seeds then lost under 0.3 s.

**Test.** That test.
