# Sites exited on the lineage records of 0.1.0

**Found by.** The independent test of the operator's tools at 7f9a980.

**Symptom.** After an upgrade from 0.1.0, a site that replayed a logged task exited with "message is truncated".

**Cause.** 0.2.0 added two fields to `ItemSnapshot`, which is part of the stored `LoggedTask`. The format tests listed
that type only for the wire protocol, so none decoded its old sample.

**Fix.** `decode_logged_task` reads the layout of format 1 if the current one does not fit. The store's version cannot
decide that, since stores that 0.2.0 or 0.3.0 has opened hold both layouts. The replay's output checksum guards against
a wrong decoding. `EnvelopeStub` and `ParkedEnvelope` were misfiled in the same way, but had not changed.

**Test.** `DiskFormat.DecodesTheRecordsOfEveryReleasedVersion` now includes these types, and fails without the fix.
`GoldenFiles.CountEveryTypeThatAShardDecodesAsStored` refuses another misfiled type.
