# A loss raster in mm/h was refused

Found by the independent review of the flood fixes at 09b98a0.

The unit of a vertical system was merged with the rate, and "mm per hour" was unknown. `get_unit_scale` now omits that
unit, and accepts such spellings. Test: `test_loss_raster_is_read_in_its_unit`.
