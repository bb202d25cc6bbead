# A range of a NumPy item was shifted by its header

**Found by** reading `ItemAccess` in include/neap/access.h.

**Symptom.** Python stores an array with a header of 128 bytes. A task that read the item as `Item<double>` failed with a clear error, unless it read a range that
omitted the first 8 bytes. It then got elements that were shifted by the header, with no error. `write_range` and `accumulate` changed shifted elements too.

| Option | Why not |
|---|---|
| Give an array an odd size, so that the check of the element size fails | It misses arrays that are already stored, and `.npy` files from `neap put` |
| Put the header behind the elements | An item would no longer be a `.npy` file, and released modules read the header in front |
| A flag in the item's record | A change of the disk format and of the module ABI, for one check |

**Fix.** A typed range read of an input or a named item also reads the first 8 bytes, once for each task and item. A frame declares that read, so it is prefetched and suspends
nothing. It costs a site one chunk of 32 KiB for each item. The owner of a named item has its whole body, and refuses deltas to an array.

**Tests.** `test_module_does_not_read_a_shifted_range_of_an_array` and `test_module_does_not_write_a_shifted_range_of_an_array`.
