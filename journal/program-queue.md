# A queue of programs in each catalog shard

## Problem

With release 0.7.0, the same 24,000 tasks took 2.4 times as long as 600 programs as they did as 60, and did not finish as 2,000. Every program
ran at once. A site keeps 64 idle worker processes, so most switches started a process. Each dispatch compared all pairs of programs, and programs that only waited for
their turn took checkpoints. The targets are 1.15 for 600 programs and 2 for 6,000, with no central scheduler.

## Options

| Option | Result |
|---|---|
| One queue in one catalog shard, or shards that exchange their counts | Rejected on paper. The first is a centre, and the second costs a durable batch for each message |
| The queue's site samples the loads of random sites | Rejected on paper. It needs a protocol, and programs of 10 ms end faster than a sample returns |
| A fixed number of running programs in each shard | It idles the pool behind serial or waiting programs, and deadlocks if those await a queued one |
| The same, and a program loses its slot with age | Rejected on paper. With 600 programs of a minute each, half of them would run at once |
| A shard compares its programs' cores with 1/32 of the pool | Rejected on paper. Beside a program with an earlier deadline, every shard would start all of its programs |
| **A program holds a slot while it reports ready frames that wait for a worker** | Built. It costs one flag in a report that is sent anyway |

The flag covers a program that awaits a named item, a serial one in an idle pool and a stalled one alike. A sample can miss a backlog, which starts one program too many. That corrects
itself, since the slot is then free only if both miss.

The queue has no stored state, so no disk format changed. A queued program is one whose runs are all waiting.

**The night is not queued.** Its 60 programs are about two for each shard. Queuing them was the first plan, as one mechanism for both problems, but [night-waiting.md](night-waiting.md) found no
gain from admitting whole forecasts.

## Measured

**One host**: three servers, four desktops of one worker and the client on five cores, with office links. The same 24,000 tasks of 2 ms are divided among programs of Zipf sizes, which are all
submitted before the desktops join. The time runs from then to the last output. Each cell is one run, on a host whose load was 15 to 45 on 32 cores, and every output that ended was right.

| Seconds; messages | 60 | 600 | 6,000 |
|---|---|---|---|
| 0.7.0, measured earlier | 20; 39,000 | 48; 249,000 | Not run; 2,000 did not finish in 98 s |
| The queue, beside other work on the same cores | 21.9; 38,500 | 29.3; 163,000 | Unfinished at 160 s; 3,916 views |
| And paced views with cheaper scans | 16.5; 36,600 | 24.6; 145,000 | **98.5**; 1,558,000; 978 views |
| And a slot that is kept during the last audits, on a later main | 16.8; 36,500 | **21.4**; 151,000 | Not run |

So 600 programs take **1.3 to 1.5** times as long as 60, and 6,000 take **6** times as long. **Both targets are missed.**

- **Views were quadratic.** A program that can be relocated has an entry in the view, and changes it twice. Each view made all 32 shards look up every entry, which was half of the servers' profile. Routine views
  are now paced by the number of entries, and a shard skips the entries that cannot concern it.
- **Spacing a catalog shard's batches failed.** I expected the broadcast of each program's end to cost 32 batches. With up to 50 ms between batches, 600 programs sent 156,000 messages against 151,000, and took 25.6 s against 21.4. It was removed.

## What stands in the way

The fixed cost of a program, which no queue changes. With 6,000, each took 260 messages, 30 ms of the servers' daemons including its submission, 14 ms of the desktops' daemons, and 9 ms of
further task time, in which new worker processes start. The target allows about 14 ms on these five cores. The servers' profile is now flat, with 42% in the kernel. The likely parts are the
archive and the third copy of the result, the required audit on a second site with its own process, and the end's broadcast. They were not measured separately.

## Where a small program's messages go

Simulated, 600 programs of two tasks on the same seven sites, counted with `MessageCensus` and with the change below. Messages for each program:

| | Submission | Run and end |
|---|---|---|
| Audits and retries | 0 | 53 |
| Checkpoint service, mostly the archive of the module | 38 | 15 |
| Log segments and receipts | 17 | 32 |
| Channel segments and receipts | 3 | 24 |
| Raft and views | 6 | 7 |

**Sending a program's end only to the shards with its inputs failed.** On one host, 600 programs sent 157,000 messages against 146,000 to 148,000, and took 43 s against 37 to 41 s, on three loaded cores. It was not kept.
No part is over a quarter. The targets need programs of one module to share its archive and its required audits, and the second would weaken what an audit promises for each program.
