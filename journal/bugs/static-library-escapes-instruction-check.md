# rdtsc in a static library passed the build

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** A module built, and its output differed in each run.

**Cause.** Only the objects of `SOURCES` were disassembled.

**Fix.** The same check also runs on the linked module, and deletes one that it refuses.

**Test.** `SdkExternalProject` builds such a module, and fails without the fix.
