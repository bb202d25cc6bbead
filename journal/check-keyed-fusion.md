# An independent check of keyed fusion

A model that had not written the fusion of keyed frames read its planner, its worker side and its commit, and then ran it under faults. **It found no break of P3, P4 or P7.**

## Method

**One host:** real sites on five shared cores ran the test module `fused_ring` with 96 tiles. The expected output came from `--local` of 5efb2ba2, which fuses no keyed frames.
Each case ran four programs on one cluster of four sites. A quarter of a second after each submission, one site was killed, left, was frozen for 3 s, or was killed. Each program was still running then.

| Features of the ring | Options | Workers of a site | Frames that were fused, in a separate run with no fault | Equal outputs |
|---|---|---|---|---|
| Rewrites, spawns and accumulations | | 1 | 74% | 4 of 4 |
| Rewrites of 160 KB, output, accumulations, and an effect that cannot be fused in every 997th call | | 2 | 77% | 4 of 4 |
| A reduction through group nodes in each step, and spawns | | 2 | 68% | 4 of 4 |
| Chains with accumulations | `--verify` | 1 | 99% | 4 of 4 |
| Rewrites and output | `--verify` | 2 | 99% | 4 of 4 |
| Spawns and accumulations | `--durable` | 2 | 72% | 4 of 4 |

- A tile that throws in step 777 failed its program with its own message, with `Write` and with `Rewrite`. A token that was sent twice failed it too, in a ring and in chains.
- Beside a site that falsifies every result, eight verified programs had the right output. The first had a second attempt, and the site had three wrong results in all.

## Not checked

- A site that falsifies only fused results. The one above was caught in the first program, possibly before any of its tasks was fused.
- Damaged memory. For P7 the code was only read: a task verifies its inputs and hashes its final values, but a value that passes between two of its calls has no checksum, like any scratch memory of a task.
- Rollbacks to a checkpoint, active backups, and more than one fault in a program. Each case ran once.
