# known-n16-oblique-channels

**Found by** the review of the documented limits.

**Symptom.** A narrow oblique channel near a Froude number of 1, or near a diagonal NODATA outline, is too deep. A void that dams a steep
channel gets only a warning. docs/flood.md now states all three.

**Attempt.** The channel at 35° is 3.46 m deep instead of 3 m. With a Froude limit of 1.43 everywhere it is 3.12 m, so the limit is the
cause, but every steep slope would then run supercritical in a scheme without advection. Raising the limit only at the corners of a
bank, by their factor of conveyance, gave 3.45 m. Neither was kept. The outline and the void were not attempted.

A limit on each face's own component, instead of the whole vector, passes this test and all unit tests. But rain on a smooth cone of
5% is then 2.7 cm deep along the axes and 7.5 cm along the diagonals, where it is 6.3 cm in all directions today. It was not kept.

**Test.** `test_oblique_channel_near_critical_flow_has_normal_depth` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
