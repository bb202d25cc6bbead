# A producer outran consumers whose site was suspended

**Found by** `Limits.AProducerThatTradesSitesWithItsConsumersIsStillPaused`, which had a backlog of 334 frames at a limit of 100 once
audits were required. At caf1e16 with later fixes, 1 of 120 seeds had 352, and the others at most 169.

**Cause.** In that seed, audits of tasks with random durations suspended the site of the consumers' anchor. Until the anchor moved,
the site passed each ready frame on at once. It thus had none, and only a shard with ready frames paused producers. A frame that it
passed to a paused shard also waited for the end of the pause.

**Fix.** A shard that may not run frames pauses producers too, and a shard is not paused while it has such a frame.

**Test.** `Limits.ProducerIsPausedWhileTheSiteOfItsConsumersIsSuspended` fails if either part is missing.
