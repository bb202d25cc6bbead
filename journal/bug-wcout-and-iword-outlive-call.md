# The words of std::cout and the buffer of std::wcout outlive a call

**Found by** the independent test of the changes a238824..005adbc.

**Symptom.** `std::cout.iword` reaches later tasks. A first use of it, or of `std::wcout`, in the initializer of a static local overwrites
static data later.

**Cause**, by the tester's reading. The libraries allocate from the static heap and keep the pointers, and `StreamState` omits the words.

**Status.** Open.

**Test.** `test_stream_words_carry_no_state` in tests/cluster/test_worker_reuse.py, expected to fail.
