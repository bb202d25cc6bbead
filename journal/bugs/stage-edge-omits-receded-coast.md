# The edge of a stage omitted a receded coast

Found by the independent review of the flood fixes at 09b98a0.

A bay stayed dry, because the edge followed only the outermost part of an uneven NODATA border. An edge that is wholly
behind NODATA is now refused if it omits terrain below the stage. Test:
`test_stage_edge_that_omits_a_low_coast_is_refused`.
