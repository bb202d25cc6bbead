# `collect ID` needed every catalog shard

Found by the independent test of the operator's tools at 7f9a980. With two of five sites lost, it timed out although
`neap result ID` worked.

**Cause.** It looked the id up in the list of all programs.

**Fix.** An id or a name is looked up directly. Only `collect` without arguments, or a name without an attempt record,
lists the programs.

**Test.** `test_program_id_is_collected_while_other_shards_are_unavailable` in tests/cluster/test_flood_publication.py.
