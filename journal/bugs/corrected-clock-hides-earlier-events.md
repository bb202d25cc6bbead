# corrected-clock-hides-earlier-events

**Found by** reading the fix of site-clock-hides-failed-programs.

**Symptom.** A program fails while the primary of its catalog shard is over a day behind. Once that clock is set, or the shard
moves to another site, the failure keeps its wrong date and leaves the last 24 hours. `neap history --hours 100` still lists it.

**Cause.** The reader can convert only by the present error of the shard's clock.

**Attempt.** Filtering by the cluster's run time as well would keep it, but would also keep the failures of earlier nights in a pool
that is off by day. A new primary cannot tell its predecessor's wrong date from an outage, unless every shard saves its clock
periodically, which makes an idle cluster write.

**Fix.** A submission carries the client's time. The shard keeps it if it is over a minute ahead of its own, and lists a failure no earlier than
that time, once its clock has reached it. A client whose clock is ahead can thus make a failure appear later, but never hides one.

**Test.** `test_history_lists_a_failure_after_the_date_is_corrected` in tests/cluster/test_wrong_date.py.
