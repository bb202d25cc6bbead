# `neap recover` dates a paused survivor's copies after the writes that they lack

**Found by** the independent test of the operator's tools at a238824.

**Cause.** A site dated a view when it applied it. After a pause, it applied old views from its socket buffers.

**Fix.** After 2 s with no message, views are not dated for 10 s. The reported time can only become earlier. The leader's clock was
not used, since it would add its skew and a field to every view.

**Test.** `StaleRecovery.PausedSurvivorIsDatedBeforeItsPause`.
