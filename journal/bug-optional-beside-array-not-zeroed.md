# optional-beside-array-not-zeroed

**Found by** an independent test of the real programs.

**Symptom.** An empty optional beside a built-in array fails `--check`.

**Cause**, by the tester's reading. `has_fields_with_alternatives` cannot bind such fields.

**Status.** Open.

**Test.** `test_empty_optional_beside_an_array_is_zeroed` in tests/cluster/test_known_programs.py, expected to fail.
