# A task with a large result could not be retried on another site

**Found by** the independent test of execution at 7f9a980, as a lead.

**Symptom.** A task that sent 165,000 tokens of 900 bytes was killed on one site. Its program failed, although the other site computed it each time.

**Cause.** Values under 1 KiB are part of a message's header. The retry protocol split only attachments, and refused a header of over 128 MiB.

**Fix.** It splits the header too, for tasks and results, so nothing is too large to send.

**Test.** `RemoteRun.ReturnsAResultWithOver128MebibytesOfSmallValues`.
