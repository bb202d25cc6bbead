# The words of std::cout and the buffer of std::wcout outlive a call

**Found by** the independent test of the changes a238824..005adbc.

**Symptom.** `std::cout.iword` reached later tasks. A first use of it, or of `std::wcout`, in the initializer of a static local overwrote
static data later.

**Cause.** The libraries allocated from the static heap and kept the pointers. `StreamState` listed the settings one by one, and omitted the words.

**Fix.** `StreamState` copies all bytes of each stream's `std::basic_ios`, also of `std::cin` and `std::wcin`, and the counter of `xalloc`.
The worker makes the C streams byte-oriented at its start, so glibc allocates no wide buffer.

**Cost.** `wprintf` now always fails, as it did in any worker that had printed before.

**Test.** The cases `stream_word`, `wide_table` and `word_table` of `test_standard_streams_carry_no_state`. With the worker of 0.5.0,
1 of 300 tasks passes in each.
