# optional-beside-array-not-zeroed

**Found by** an independent test of the real programs.

**Symptom.** An empty optional beside a built-in array fails `--check`.

**Cause.** Fields were counted with a value that converts to any type. It initializes one element of a built-in array, so the
count was wrong for a structured binding, and such a struct was skipped.

**Fix.** Fields are counted with empty lists, each of which initializes a whole array. Optionals and variants inside built-in
arrays are zeroed too.

**Cost.** A module must be rebuilt to get the fix.

**Test.** `SdkPadding.ClearsOptionalsBesideAndInsideBuiltInArrays`, and `test_empty_optional_beside_an_array_is_zeroed` in
tests/cluster/test_worker_reuse.py.
