# Damage on a running site's disk stays hidden until a restart

**Found by** reading the documented limits at 7f9a980.

**Symptom.** Records were verified only at a start. Both copies could decay during a long run, and a restart of all sites then lost them.

**Fix.** Six hours after each pass, the disk's writer thread drops the file's cached pages and verifies all records, at up to 4 MiB/s or four
large records a second. Damage ends the site, as at a start, so the other replica is copied while it is intact. Two old disks of a shard
are now [detected](bug-unrestored-site-overrides-restored-cluster.md).

**Limits.** A damaged index page can end the site with a signal instead, which is one crash. A meta page that is damaged while the site is
stopped acts like one old disk.

**Test.** `LmdbStoreTest.ScrubbingFindsARecordThatIsDamagedWhileTheStoreIsOpen`.
