# A loss raster in mm/day was read as mm/h

Found by the independent test of the clients and guards at 7f9a980.

No water remained instead of 114 mm, because the reader ignored units other than lengths. `get_unit_scale` converts
rates and refuses other units. Test: `test_loss_raster_is_read_in_its_unit`.
