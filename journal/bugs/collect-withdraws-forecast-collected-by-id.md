# collect-withdraws-forecast-collected-by-id

**Found by** an independent test, as a lead.

**Symptom.** The forecasts of a failed `run` were collected by their ids. The next `collect` without names silently withdrew them.

**Cause.** They were marked like the forecasts of a detached name, and the cluster knew no such name.

**Fix.** Only a detached program's directory gets the mark. That one is still withdrawn if its name is refused, however it was collected.

**Test.** `test_collect_without_names_keeps_the_forecasts_of_a_run_that_were_collected_by_id` in tests/cluster/test_flood_publication.py.
