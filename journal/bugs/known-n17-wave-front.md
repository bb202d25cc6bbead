# known-n17-wave-front

**Found by** the review of the documented limits; it is also the weakened test W8.

**Symptom.** The analytic wave's front is 40 m ahead after 1,800 m at n = 0.1 and 0.25 m/s. Supercritical flow is too deep, and dam breaks
and culverts are not modelled.

**Attempt.** A one-dimensional copy of the scheme gives the same fronts. The cause is that a face has the depth of its deeper cell.

| Variant | Largest error of the front | Largest RMS error |
|---|---|---|
| As released | 40 m | 1.1 cm |
| A quarter of the step, or no damping | 40 m | 1.0 cm |
| A quarter of the face's depth from the shallower cell | 20 m | 1.9 cm |
| The mean depth | 40 m | 3.5 cm |

The variant that meets 30 m misses the test's 1.5 cm, and would also change the flow over every levee, so the scheme stays. The other cases
need advection and structures, which is another model.

A weight of a tenth met both bounds of that test (cd23b70), but was chosen on it. On eight other analytic waves, an independent test found a
larger RMS error in six, by up to 1 cm, and a front 100 m ahead on 50 m cells. It was undone.

**Test.** `test_slow_wave_over_a_rough_plane_has_its_front_within_30_m` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
