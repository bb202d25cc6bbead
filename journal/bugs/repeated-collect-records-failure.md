# A repeated `collect --remove` recorded a failed program

**Found by** the independent test of the status at caf1e16.

**Symptom.** The second command exited 1, moved the current forecast to `.previous/`, and raised the alert for failed programs.

**Cause.** A name whose program had been removed was refused even if the output directory held that program's forecast.
[An earlier fix](failed-collect-withdraws-removed-forecast.md) covered only a `collect` with no argument.

**Fix.** A `collect` with names keeps such a forecast too, until it is too old. In any other directory the name is still refused.

**Test.** `test_repeated_collect_with_remove_keeps_its_forecasts_and_records_no_failure` fails with 0.5.0.
