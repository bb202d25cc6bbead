# unbounded-round-counts-abort-sites

**Found by** an independent test of the real programs.

**Symptom.** Sites accept huge work declarations from a custom client; `neap history` then aborted 0.3.0.

**Cause**, by the tester's reading. Only the client checks `kMaxPartCount`.

**Status.** Open.

**Test.** None yet.
