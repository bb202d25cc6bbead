# N11: slow checkpoints and long tasks exceed the loss bound

**Found by** reading the documented limits of checkpoints at 7f9a980.

**Symptom.** A power cut loses over 60 s of progress if a checkpoint takes over 20 s, failovers keep restarting it, or one task runs for minutes.
The output stays right.

**Cause.** A checkpoint is at least as old as the time that the disks and links need to store it. It holds frames and items, but no
worker's memory, so a running task starts again.

**Status.** Open. No fix was tried: the first needs faster hardware or less state, and the second needs snapshots of processes.

Checkpoint files are not scrubbed either. Each has three copies, and a damaged one is never loaded.

**Tests.** `LossBound.HoldsIfACheckpointIsSlow` and `LossBound.HoldsIfATaskTakesMinutes` are expected to fail.
