# Range writes within the limits aborted a site and its backup

**Found by** the independent memory test at 7f9a980. The release of 2,064,384 range writes had 200.2 MB, and a channel message may have 199.2 MB.

**Cause.** One `PermissionRelease` carried the deltas, up to 143 MB, and their marks, up to 61 MB.

**Fix.** A release of over 4,096 ranges sends its marks ahead, in the new message `ReleasedMarks`. Merging marks early is harmless, since
their accesses have committed. No limit is lower than before.

**Tests.** `RecordSize.ReleaseOfTheMostRangeWritesFitsItsMessages` builds the largest release, and shows that each part fits and that their
sum does not. `ManyAccesses.RangeWritesArriveInASplitRelease` runs the new message.
