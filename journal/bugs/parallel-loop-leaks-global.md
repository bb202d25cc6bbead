# A parallel loop's writes to a global array reached later tasks

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** Tasks found a global scratch array nonzero, and printed wrong sums with exit code 0.

**Cause.** `TrackedMemory::open_pages` made a page writable before it copied the baseline, so another thread's write
could become part of the baseline.

**Fix.** The copy comes first. A failure to reopen the pages of a resumed call is no longer ignored, and helper threads
reset `errno`.

**Test.** The case `shared_pages` of `test_call_is_independent_of_other_calls` fails on 0.3.0.
