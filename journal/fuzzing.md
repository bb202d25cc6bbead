# Fuzzing and invalid input

Three inputs of a site can be arbitrary bytes: a connection, its disk, and a worker's shared memory. CI builds with g++,
which has no libFuzzer, so each target is a pair of functions that both a deterministic mutator and libFuzzer can call.
Valid inputs come from the field reflection of the codec, so a new field needs no fuzzer code and no corpus is committed.

## Damaged LMDB pages

Records had checksums, but LMDB trusts its own pages. In under a second, the `disk` target found damage that passed the
check at start-up, after which three acknowledged commits left a store that could not be opened.

A signal handler around start-up was considered and not built: it explains a crash, but misses a wrong separator key or
a live page in the free list, which do harm later. `check_lmdb_pages` instead walks both trees before LMDB opens the
file, and requires nodes within bounds, ordered keys and one use of each page. Its costs are a second read of the leaf
pages and a dependence on LMDB's data format 1. A test with random commits guards against false refusals. A damaged
transaction id can still select the previous commit, which is the old-disk fault that replication handles.

## Found by reading the code for the targets

- A handle with a shard id that was never created would hang its program, since the id looks like one of a later view.
  Failing the program from its coordinator would leave the sender's channel open for good. So `ShardCheckingExecutor`
  holds the task's event until the view is current, before any message is sent.
- A handle of a named item could name any catalog shard, and so read an existing item as absent.
- A compressed frame could claim 16 MiB, which the reader allocated. Frames over 16 KiB are now refused.

## Coverage-guided runs

libFuzzer with ASan and UBSan ran each target for 5 minutes after these fixes, and found nothing: 226,916 inputs for
`frames`, 1,762,088 for `messages`, 4,889 for `requests`, 29,114 for `disk` and 332,858 for `ring`. LMDB and LZ4 were not
instrumented.

## Mistakes

The first `frames` target made a TLS handshake for each input, and did not finish 5,000 inputs in 40 s on a loaded
machine. With one reused stream, 20,000 take 7 s.
