# A cloned directory displaces an original that is paused or cut off

**Found by** reading the documented limits at 7f9a980.

**Symptom.** A clone that did not reach its original within 1 s was admitted. The original, which had the current data, exited when it returned.

**Cause.** The timeout was taken for the original's death.

**Fix.** A disk records the processes that ran on it. If the view lists another one for its site, at another address, the process waits
until that address answers or refuses a connection, or the site is removed. It says to start that machine or to empty the directory.

**Limit.** A copy that is as new as the original's last start is admitted as before, and acts like an old disk, which loses nothing. It
equals a disk that was moved out of a dead machine, whose data the cluster may need.

**Test.** `ClonedDisk.WaitsForItsPausedOriginal`.
