# A lateral inflow closed a distributary

Found by the independent review of the flood fixes at 09b98a0.

One arm carried 15 m³/s instead of 3.5, because the outlet of the other was taken as the upstream end. An end that is
lower than another inflow upstream no longer counts as one. Test: `test_lateral_inflow_leaves_a_distributary_open`.
