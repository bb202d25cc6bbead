# Repeated checkpoint transfers stalled a drain

Found by the independent test of scale at 7f9a980.

**Symptom.** With 100 sites, 800 MiB of state and 100 Mbit/s links, 20 to 36 leaves had not ended after over 200 s, and up to 19 GiB of
checkpoint blocks had been queued.

**Cause.** Each download had a window of 4 MiB, and repeated its requests after 2 s although the blocks were only queued. After 10 s the holder
was dropped and the round failed, and the next round began behind the blocks of the last.

**Fix.** `BlockWindow` holds all requests of a site: 4 MiB, plus one block for each source. A request counts until it is answered, even if its
round has failed. It is repeated only when the answer to a probe, which follows the block on the same stream, shows a loss. A paused upload
returns its requests, so they do not occupy the window. A holder reports the progress of its whole site and whether it waits for its link, and
such a holder is dropped after 60 s instead of 10 s.

**Failed attempt.** A simulated drain with running chains on 10 Mbit/s links showed nothing, since it took as long without checkpoints.

**Tests.** `CongestedCheckpointTest`. At 7f9a980 it sends a block 9 times and commits no checkpoint in 20 minutes. In the original case, all
leaves ended within 120 s on a loaded machine.
