# Assumptions about dependencies that did not hold

A review of 0.7.0 compared the code with the sources and manuals of its dependencies, and found ten mismatches. None could lose an acknowledged write.

| Assumption | What the other side does | Change | Test |
|---|---|---|---|
| A TLS reason of 1000 or more means another key | OpenSSL 3 keeps flag bits in the reason, so local errors exceed 1000, and so does every alert | Only a failed binder counts, and its two alerts: OpenSSL sent `illegal_parameter` until 2024, and `decrypt_error` since | `OnlyTheAlertsForAWrongBinderMeanAnotherKey` |
| A repair may read the store on the event loop | The read waits for the mutex that the writer holds through each sync | `Storage::read_record()` reads on the writer's thread | `ReadsARecordAfterTheEarlierBatches` |
| A signal during a transaction means a damaged store | The transaction also reads the caller's values, which may be in the spill file | Only a fault inside the map blames the store. Any other signal keeps its core dump | `UnreadableValueOfTheCallerIsNotBlamedOnTheStore` |
| An empty batch probes the disk | LMDB writes nothing without dirty pages | After 30 s with no write, a batch commits even if it is empty | `EmptyBatchWritesToTheDeviceOnlyAfterTheProbeInterval` |
| An unchanged sum of checksums means no change | Swapping two values keeps the sum with a probability of about 1e-8 | A flag decides | `CommitsExactlyIfARecordIsPutOrErased` |
| A scrub step costs 1 MiB of reads | It also read both lists of free pages, at 8 bytes a page | Lists of over 128 MiB of free pages are read once in a pass | `ScrubbingReadsLargeFreeListsOnlyInItsFirstStep` |
| `TCP_USER_TIMEOUT` detects a silent machine | `tcp_probe_timer` applies it to a closed window too, although the probes are answered | While the probes are answered, the timeout for a site is 10 minutes | `BusyReceiverTest` |
| Any LMDB has data format 1 | LMDB 1.0 has format 3 | A `static_assert` | None |
| A seccomp rule sees the descriptor that the kernel uses | The filter sees 64 bits, and the kernel uses 32 | The rule tests only low bits | `FaultFailsOnlyTheTaskThatCausedIt` |
| `fallocate` works on any disk | It can fail with `EOPNOTSUPP` | `posix_fallocate`, which then writes to each block | `SpillsToAFileSystemWithoutFallocate` |

A limit on the address space made the start fail with "mmap: Cannot allocate memory". The error now names the limit (`test_limit_on_the_address_space_is_named`).

## Options that were rejected

- **A real write in every probe.** That is a sync each second on each of 420 idle desktops. A stall matters only once something is written, and that write then reveals it.
- **No `TCP_USER_TIMEOUT`.** Keepalive probes are not sent while data is unacknowledged, so a connection to a dead machine would stay for about 15 minutes.
- **Reading the free lists once in every pass, whatever their size.** Each step also proves that none of its live pages is listed as free. Stores with short lists keep that check.
  For the others, only the start of the site makes it for all pages.
