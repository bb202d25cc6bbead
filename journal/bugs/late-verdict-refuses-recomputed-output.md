# A late verdict on a discarded result made a correct output unreadable

**Found by** the fault seeds 12000001205 and 12000001651, once the [rule for refused outputs](../changed-tests-0.7.0.md) was narrower. It was not run on real sites.

**Symptom.** A program rolled back past all results of a faulty site, and succeeded without it. Its correct output was served, and later refused with
"may be wrong, so run it again".

**Cause.** Another audit of the discarded attempt ended after the program. `handle_audit` recognized a discarded result only while the program ran.

**Fix.** After the end, it ignores a wrong result of an earlier attempt if its origin is not among the sites that computed the output.

**Test.** `Checkpoints.LateVerdictOnAnEarlierAttemptRefusesOnlyAnOutputOfItsOrigin` and seed 12000001651 fail without the fix, and pass with it.
