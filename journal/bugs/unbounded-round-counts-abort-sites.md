# unbounded-round-counts-abort-sites

**Found by** an independent test of the real programs.

**Symptom.** Sites accepted huge work declarations from a custom client; `neap history` then aborted 0.3.0.

**Cause.** Only the client checked `kMaxPartCount`.

**Fix.** `validate_request` checks it too.

**Test.** `WorkDeclarations.SiteRefusesTooManyRoundCounts`.
