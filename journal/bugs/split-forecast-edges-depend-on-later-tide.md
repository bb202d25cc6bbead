# A stage's later peak closed an edge from the start

Found by the independent test of the forecast at 7f9a980. A split forecast differed by 0.47 m, and one member depended
on another's tide.

**Cause.** A face was a wall throughout if any level of any member reached it.

**Fix.** Each such outlet has the level at which the stage's water spills to it, and is closed only in rounds in which
the member's stage is higher. Its discharge is then cleared at the end of the round. Clearing it when the row was loaded
broke the volume balance in two of ten random scenarios, which the new check of `volume_error` caught.

**Test.** `test_edge_behind_a_dune_is_open_until_the_surge_reaches_it` in tests/cluster/test_flood_warm_start.py.
