# A range read of a NumPy item returns shifted elements

**Found by** reading `ItemAccess` in include/neap/access.h. It has not been reproduced.

**Symptom.** Python stores an array with a header of 128 bytes. A task that reads the item as `Item<double>` fails with a clear error, unless it reads a range that
omits the first 8 bytes. It then gets elements that are shifted by the header, with no error.

**Option.** Read the first 8 bytes too, for each range read of a named item or an input. That read is undeclared, so it can suspend the task, and it adds a request
to each read of a hot item. Its cost was not measured, so it is not in the product.

**Workaround.** Read arrays through `neap::ArrayView`, or store `array.tobytes()`.

**Status.** Open, with no test.
