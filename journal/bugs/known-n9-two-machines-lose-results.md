# known-n9-two-machines-lose-results

**Found by** the independent test of histories at 7f9a980.

**Symptom.** After two of six machines were lost, `neap recover` lost 21 of 128 results.

**Cause.** A result was only in the two replicas of its catalog shard.

**Fix.** Before an outcome is published, a manifest with the record and the output goes to one more site, in another zone and on another
host if there is one. The shard replaces that copy when its site fails, leaves or becomes a replica. A shard that a recovery has emptied asks all
members for their manifests (`ProgramRestorer`), and until then denies no program and releases no file. With two live sites, nothing waits.

**What failed.** The removal first only sent a message to the holder. In 1 of 6 seeds, the two replicas died with that message, and the
recovery brought the program back. The removal now waits up to 1 s for the holder's answer.

**Rejected.** An entry in the view for every program would avoid `neap recover`, but costs two views and a quorum for each. A copy in another
catalog shard does not help where two always-on sites hold all shards. Three files would double the disk use of those two sites.

**Cost.** The end of a program takes one more save and one copy of the output, and a removal one more save and round trip. A pool that shrinks
to two sites by day copies its results again each evening, one at a time for each shard.

**Tests.** `ThirdCopy` in tests/simulation/checkpoints, and `test_result_outlives_two_machines` in tests/cluster/test_third_copy.py.
