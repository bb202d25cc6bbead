# A shard with millions of records failed over without end

Also listed as `many-outputs-failover-loop` and `many-small-items-failover-loop`. Found by the independent tests of replication, the clients and
execution at 7f9a980.

**Symptom.** With 6 million outputs or a million small items, the two replicas of a shard became suspect in turn, about every 4 s.

**Cause.** A promotion restores all records in one step of the event loop. When that outlasted failure detection, the new primary was deposed,
and its partner began the same step. Other steps that grow with the records started the cycle with no fault.

**Options.** Resumable steps would have to cover every state machine's constructor and destructor, snapshots, checkpoints and sorting, and any
step that was missed would bring the cycle back. A timeout that doubles at each failover would still depose healthy sites a few times, and would
then detect real failures late. Neither was built.

**Fix.** `BusyNotifier`, a thread, notices that the loop uses CPU time but runs no posted callback. It then sends notices to the voters over
connections of its own, and the leader postpones its verdict. A paused, dead, cut off or deadlocked site sends none, and is detected as before.
Notices stop after 60 s, in case the step is endless, and that limit doubles whenever such a step ends.

**Cost.** One thread, which wakes four times a second. The steps are as long as before, and the site's other shards wait for them. A site that
fails during one is detected up to 1.5 s later, and one in an endless loop after 60 s instead of 2.5 s.

**Tests.** `BusyNoticeTest` and `BulkWorkTest.LongRestorationDoesNotDeposeTheNewPrimary`. Fault seeds from 1,000,000,000 charge CPU time for
records, and 23 of the first 40 catch the defect `ignored_busy_notice`. At first none did, because a site with a wrapped network had lost the
charge. All three original cases pass; the one with 1,500,000 items took 36 s with no suspect site.
