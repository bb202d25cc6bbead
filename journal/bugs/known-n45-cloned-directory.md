# A cloned directory displaces an original that is paused or cut off

**Found by** reading the documented limits at 7f9a980.

**Symptom.** A clone that did not reach its original within 1 s was admitted. The original, which had the current data, exited when it returned.

**Cause.** The timeout was taken for the original's death.

**Fix.** A disk records the processes that ran on it. If the view lists another one for its site, at another address, the process waits
until that address answers or refuses a connection, or the site is removed. It says to start that machine or to empty the directory.

**Status.** Open.

**Limit.** A copy that is as new as the original's last start is admitted as before, and acts like an old disk, which loses nothing. If the original
returns, it is the one that exits, and its error names the remedy.

No fix exists. The clone and the cluster see exactly what they see when the directory was rescued from a dead machine: the same records, a new
file, a new address, and silence from the old one. That site must join with no command, since the cluster may await its vote or its replicas
(P6). So the file's identity, which protects [a sole voter](known-n5-erased-cluster.md), does not help here. A longer wait only moves the
limit, since a pause has no bound. Nor may the original displace the clone again: the clone has saved writes by then.

**Tests.** `ClonedDisk.WaitsForItsPausedOriginal`. `RestoreKnownBug.FreshCloneLosesNothingAndYieldsToItsPausedOriginal` demands that no read is
stale, and is expected to fail in its last check.
