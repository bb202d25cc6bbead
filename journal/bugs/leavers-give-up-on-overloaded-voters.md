# Leavers gave up while the voters were only overloaded

**Found by** the first run of `tests/chaos/run_drain.py` with 420 sites, at caf1e16.

**Symptom.** With no fault, 84 of the first 200 leavers saved their replicas and exited 0 while 220 sites were active. Seven programs rolled
back, five of them to their start, and six shards were unavailable until the leavers would return.

**Cause.** The leader had about 5% of a core, and was seconds behind with its messages. A leaver concluded after 6 s without a reply that there was no
quorum, unless most voters had answered its probes. The voters then took it for crashed ([N20](known-n20-n21-waits.md)).

**Fix.** A leaver that still hears from two other sites waits for silent voters for 0.5 s a member, from 6 s to two minutes. It gives up after 6 s
if it is cut off, or if so many voters have refused a connection or restarted that the rest are no majority.

**What failed.** Two minutes in pools of every size broke the fault tests that require small pools to stop promptly after a power cut.

**Cost.** If most voters of a large pool lose power, a desktop's shutdown takes up to two minutes instead of 8 s.

**Test.** `SilentVoters.LeaversOfALargePoolWaitAndHandEverythingOver` fails without the fix. The original case passed in two of three runs: see
[the drain](../drain-of-420-sites.md).
