# Catch-ups and replies overflowed the send queue without end

Also listed as `concurrent-results-overflow-send-queue`. Found by the independent test of replication at 7f9a980.

**Symptom.** After one crash, 24 results of 60 MiB never got a new backup. With no fault, 30 concurrent reads of one such result all timed out.

**Cause.** Each shard and each request had a window of its own, and nothing bounded their sum. Above 1 GiB the connection was reset, all
senders repeated their data at once, and the next connection was reset before one value had arrived.

**Fix.** The length of a queue no longer resets a connection between sites. TCP's user timeout still ends one whose peer reads nothing.
`SendLimiter` gives log streams, channels, pushed bodies, checkpoint blocks and the gateway one limit of 8 MiB for each peer and priority, and
admits them in FIFO order. A waiting send ends with its owner, so a reopened stream or a repeated request leaves nothing stale in the queue. A
waiting reply is dropped once its requester has not polled for 10 s.

**Failed attempts.** The first limiter only waited for the queue to fall below the limit. By reading, senders that do not wait (relayed
messages, item chunks, prefetches) could then starve batches. Waiting senders now also proceed when the bytes that they found have left. That
rule first mixed up the direct and the relayed queue when a route changed, which the check `send_queue` found in seed 1000000095.

**Cost.** A full queue is polled every 2 ms. Throughput was not measured.

**Tests.** `BulkWorkTest.CatchUpsOfManyShardsShareOneLimitOfTheSendQueue`, `LargeReplyTest`, `SendLimiterTest` and
`TlsNetworkTest.LongSendQueueDoesNotResetTheConnectionToASite`. Fault seeds from 1,000,000,000 draw limits down to 1 byte, and 10 of the first
40 catch the defect `unlimited_send_queue`. Both original cases pass.
