# Tools for program authors

## The arithmetic test

The check runs in the worker's start-up probe, not in the site: with `--local`, the site is the client's process, whose
floating-point mode may differ. The expected digest comes from NumPy, so it does not repeat a mistake of the C++
code. The disassembly has `sqrtps` and `sqrtpd` on xmm, ymm and zmm registers. Rounding up, flush-to-zero and
denormals-are-zero each fail it. It runs once on one core, so it misses an intermittent fault or one of another core.

## Logs

- Output with a reserved key would need no new message, but is unbounded and is discarded when a program fails.
- A message for each task would make the catalog shard's load grow with the number of tasks.
- Chosen: lines travel in the reports and the failure message that a shard sends anyway. The task, the shard and the
  coordinator each keep the last 200 lines, since those before a failure matter most. The cost is that a failure
  discards the unreported lines of other shards.

The first two were rejected by reasoning, and not measured.

## Debuggers and sanitizers

- gdb opens a library by the path that was given to `dlopen`, so `/proc/self/fd/N` would name one of gdb's own
  descriptors. The in-process executor uses `/proc/PID/fd/N`.
- The fiber annotations for AddressSanitizer were compiled only into sanitized builds of Neap. They are now weak
  symbols, so a release build supports a sanitized module with a preloaded runtime.
