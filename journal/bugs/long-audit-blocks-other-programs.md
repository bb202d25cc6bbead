# The audit of a long task delayed every other program

**Found by** the independent check of recorded requests at a238824.

**Symptom.** A program of two microsecond tasks took 38 s, because each site was auditing a long task of another program. Those
audits went on after `neap cancel`.

**Cause.** Since 0.4.0 a program waits for its required audits, but a site ran one audit at a time, and never learned that a
program had ended.

**Fix.** An awaited audit starts beside audits of other programs that take at least four times as long, and 250 ms. The audit of a
task of over 2 s asks for the state of its program each second, and stops once that has failed or is cancelled.

**Rejected.** Preempting the long audit: a stream of short programs would keep it from ever ending. A cancellation from the shard
misses samples, which the shard does not remember.

**Test.** `RequiredAudit.OfALongTaskDelaysNoOtherProgram` and `StopsWhenItsProgramIsCancelled` fail without the fix. The original
case takes 0.1 s.
