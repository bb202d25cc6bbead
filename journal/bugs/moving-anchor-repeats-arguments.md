# Moving an anchor sent a waiting frame's arguments once for each token

**Found by** the independent test of memory at 7f9a980, as a lead.

**Symptom.** Each move of a keyed frame with 50 kB of arguments and 1,000 small tokens sent 50 MB in one step. Declared accesses are also
copied in memory, so their product with the token count could exhaust it.

**Cause.** The frame was taken apart into its tokens, each with the whole spec.

**Fix.** Above 64 KiB of copies it moves as one message, which the new owner merges with any tokens that arrived first.

**Test.** `AnchorLimits.MovingAnchorSendsTheArgumentsOfAWaitingFrameOnce`.
