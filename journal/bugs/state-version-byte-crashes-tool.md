# A state with a damaged format version crashed the tool

**Found by** the independent test of the forecast at 485ea49. 816f251 caused it, and no release has it.

**Symptom.** `neap-flood` crashed on a state within a round whose version had changed from 4 to 3.

**Cause.** No checksum covers the version, and format 3 has no bank factors, which the rest of the round reads.

**Fix.** A state with bytes after the last section of its format is refused as damaged.

**Test.** `test_state_within_a_round_is_refused_if_its_format_version_is_damaged` in tests/cluster/test_flood_split.py.
