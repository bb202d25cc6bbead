# known-n17-wave-front

**Found by** the review of the documented limits; it is also the weakened test W8.

**Symptom.** The analytic wave's front was 40 m ahead after 1,800 m at n = 0.1 and 0.25 m/s. Supercritical flow is too deep, and dam breaks
and culverts are not modelled.

**What failed.** A one-dimensional copy of the scheme gives the same fronts. The cause is that a face has the depth of its deeper cell.

| Variant | Largest error of the front | Largest RMS error |
|---|---|---|
| As released | 40 m | 1.1 cm |
| A quarter of the step, or no damping | 40 m | 1.0 cm |
| A quarter of the face's depth from the shallower cell | 20 m | 1.9 cm |
| The mean depth | 40 m | 3.5 cm |

The variant that meets 30 m misses the test's 1.5 cm, and would also change the flow over every levee.

**Fixed part.** A face loses a tenth of that part of its cells' difference in depth which exceeds the difference of their beds, which
is 0 in uniform flow. In the copy, weights of 0.08 and 0.125 both meet the two bounds, so the weight was chosen between them; a
minmod reconstruction has an RMS error of 2.5 cm. `FloodWaveOverAPlaneMatchesTheAnalyticSolution` again allows 30 m in all cases.

**Cost.** All results change: the peaks of examples/flood/river.toml by up to 1 cm, and 99% of them by at most 2.2 mm. On a loaded
machine it took 5.1 and 5.7 CPU seconds, against 4.8 and 5.3.

**Why the rest stays.** Supercritical flow, dam breaks and culverts need advection and structures, which is another model.

**Test.** `test_supercritical_flow_on_a_plane_has_normal_depth` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
