# Sparse writes to a large global array crashed the worker

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** A task that wrote one column of a global grid with 40,000 rows failed with SIGSEGV.

**Cause.** Each isolated writable page adds two mappings, and `mprotect` failed at `vm.max_map_count`.

**Fix.** After 16,000 isolated ranges, a page opens together with the gap to the nearest open one, which adds no
mapping. A baseline of zeros takes no copy. Such a worker is replaced after the call. Protecting all pages again at the
limit would make a random access pattern fault without end.

**Test.** The case `sparse_pages` of `test_call_is_independent_of_other_calls` fails on 0.3.0.
