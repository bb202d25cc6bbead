# Leads of the independent tests of the forecast

Leads were seen once, or only by reading. Tests are in tests/cluster/test_flood_*.py.

| Lead | Outcome | Test |
|---|---|---|
| gauges.csv exceeds its row limit | Fixed | `test_row_limit_counts_all_members` |
| A name of 245 bytes fails the whole command | Fixed | `test_name_that_is_too_long_fails_only_its_own_scenario` |
| `run` ignores SIGTERM while the cluster is unreachable | Fixed | `test_interrupt_ends_a_run_whose_cluster_is_unreachable` |
| A `scale_factor` that is text is ignored | Fixed | `test_scale_factor_may_be_text` |
| An unwritten unsigned byte is rain | Fixed | `test_values_and_missing_values_equal_those_of_netcdf4` |
| An alternating running total adds rain | Fixed | `test_packing_noise_of_a_running_total_is_not_rain` |
| A negative GRIB2 forecast time is refused | Fixed | `test_interval_may_start_before_the_reference_time` |
| GRIB1 units of 15 and 30 minutes are refused | Fixed | `test_grib1_totals_may_restart` |
| Rain that starts late gets no warning | Fixed | `test_rain_that_starts_after_the_forecast_gets_a_warning` |
| `24:00`, `T12Z` and `GMT+1` are refused | Fixed | `test_series_gives_the_same_rain` |
| The `.prj` file of an XYZ grid is ignored | Fixed | `test_projection_file_declares_the_elevation_unit` |
| A VRT tile that has become smaller gives NODATA | Fixed | `test_tile_that_has_become_smaller_is_refused` |
| `cdo` cannot open gauges.nc | [Fixed](bugs/cdo-skips-gauge-series.md) | See there |
| A gauge line on an inflow's edge has no discharge | Fixed | `test_line_on_the_edge_of_an_inflow_has_its_discharge` |
| A paused command overwrites a later attempt | Fixed | `test_outcome_of_a_paused_submitter_does_not_replace_a_later_attempt` |
| A missing part of the output would be dry land | Never seen; the parts are [counted](bugs/flood-silent-misreads.md) | None removes a part |
| A tide that lacks a high water passes | Fixed | `test_ambiguous_series_is_refused` |
| The header m²/s matches m³/s | Fixed | `test_ambiguous_series_is_refused` |
| Edge names are reversed in EPSG:2053 | Fixed | The EPSG:2053 case in test_flood_raster_formats.py |
| A loss raster in mm/day is read as mm/h | Fixed | `test_loss_raster_is_read_in_its_unit` |
| NDFD GRIB is refused | [Fixed](bugs/ndfd-grib-refused.md) | See there |
| Steps that grow from 1 to 6 hours are refused | [Fixed](bugs/increasing-time-steps-refused.md) | See there |
| `collect` withdraws what was collected by id | [Fixed](bugs/collect-withdraws-forecast-collected-by-id.md) | See there |
| A repeated `collect --json` prints no forecast | [Fixed](bugs/repeated-collect-json-omits-forecasts.md) | See there |
| A line across a river 24 cells wide, at a meander, is refused as crossing two channels | Not examined: it is an error with a location, so no wrong answer. It is 1 of 800 random rivers; 0.4.0 ran it. | None |
