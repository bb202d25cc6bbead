# The daemon's cost for a stencil task

## Problem

A stencil task of 192 KiB cost the daemons about 1 ms, against a roofline of 0.3 ms, and caused about 12 messages. The
guess was that the messages made the difference: balancing scattered the tiles, and each task cut a batch.

## Options

    taskset -c 0-19 neap bench stencil --sites 16 --task-ms 1 --tasks 25000

An otherwise idle AMD EPYC host; three alternating runs of each row.

| Change | Efficiency at 1 ms, % | Daemon us a task | Efficiency at 0.4 ms, % | Daemon us a task |
|---|---|---|---|---|
| None | 44.6 to 48.3 | 982 to 1,053 | 28.7 to 30.0 | 891 to 919 |
| A: a thief gets the anchors next to its own | 47.6 to 50.6 | 928 to 1,002 | 28.0 to 30.1 | 863 to 899 |
| B: the next batch waits for half of the ready backlog, up to 4 ms | 48.3 to 49.0 | 926 to 963 | 29.5 to 30.6 | 847 to 884 |
| A and B | 48.7 to 50.9 | 898 to 910 | 29.0 to 30.6 | 846 to 874 |
| A, and a wait for the whole backlog, up to 8 ms | 50.1 to 51.5 | 859 to 875 | 29.7 to 31.2 | 801 to 842 |
| A and B, with socket writes of 256 KiB instead of 64 | 47.6 to 50.7 | 902 to 1,000 | 28.0 to 30.8 | 842 to 913 |
| A and B, with jemalloc | 45.4 to 50.4 | 890 to 982 | 29.7 to 30.8 | 855 to 872 |

A delay costs more on links with latency, so the choice was also simulated: office links, 1 ms tasks, 16 tiles of 16 KiB
a site, one seed. Each cell has the efficiency of the whole run and the messages for each task.

| | 16 sites | 25 sites | 49 sites |
|---|---|---|---|
| Neither | 80%, 5.1 | 79%, 5.2 | 66%, 6.0 |
| A | 77%, 4.7 | 80%, 4.7 | 69%, 5.4 |
| A and B | 80%, 4.1 | 76%, 4.3 | 69%, 4.9 |
| **A, and the whole backlog up to 4 ms (kept)** | 86%, 3.4 | 79%, 3.9 | 70%, 4.7 |
| A, and the whole backlog up to 8 ms | 86%, 3.0 | 79%, 3.9 | 64%, 4.8 |

The delay applies only to an attempt that is alone in its shard. On the real host, the kept setting, with the other
commits of the same half hour, raised the efficiency at 1 ms from 45.0 to 46.6% to 47.9 to 49.2%, and cut the daemons'
time from 1,012 to 1,061 us a task to 905 to 920. At 0.4 ms the efficiency stayed at 28 to 30%.

## The guess was mostly wrong

On a loaded host, A and B cut the messages of the median site from about 11.5 a task to 9.
That saved about an eighth of the CPU time, and the targets of 80% at 1 ms and 50% at 0.4 ms are
still missed. A profile of the daemons on a loaded host has 36% in the kernel, 32% in OpenSSL, 16% in copies and the
allocator, and 15% in Neap's own code. Most of that follows the bytes: each tile reaches the backup once in every step,
because a token leaves only when the state that produced it is saved. A large gain needs fewer bytes, for example by
logging the tokens that a shard consumes and shipping its tiles only every few steps. That is untried.
