# A site with a slow link got its anchors back

**Found by** `Sharing.ASlowLinkDoesNotHoldBackAStencil`, which unrelated changes made fail or pass.

**Symptom.** After one link fell to 5 Mbit/s, a stencil stood nearly still for 10 to 30 s, also in release 0.5.0. Plans moved anchors off that site and back.

**Cause.** Congestion was measured only when a frame ran, and not during transfers. A stalled site does neither measurement.

**Fix.** Once a site counts as congested, it is measured all the time. The table has the test's utilization, which must exceed 0.85, for eight choices of the slow site.

| Variant | Lowest | Over 0.85 |
|---|---|---|
| Before | 0.47 | 3 |
| A congested site's frames count during transfers | 0.47 | 3 |
| Also, every coupled site is measured without frames | 0.62 | 4 |
| A congested site is measured without frames, coupled or not | 0.84 | 7 |

**Test.** That test. It is still one sample, and the table shows that a later change can make it fail.
