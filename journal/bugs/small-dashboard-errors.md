# small-dashboard-errors

**Found by** the independent test of the dashboard at 7f9a980.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A leave without a quorum was listed as a crash | No view records it | The site reports it when it returns: [history-omits-leaves-of-last-sites](history-omits-leaves-of-last-sites.md). Until then, the others know only that it stopped answering. | `test_leave_without_a_quorum_is_not_listed_as_a_crash` |
| A `run` that failed on its files was both "failed" and "succeeded" | The reported failure is a record of its own | It replaces the row of the program that its error names. Both events remain. | `test_run_that_cannot_write_its_files_has_one_row` |
| One row said "9s after its deadline" and "8 s late" | One rounded up | Both round to the nearest second | `LatenessIsRoundedAsOnTheDashboard` |
| U+202E in a name reversed the event's text | The page escaped only markup | It escapes layout controls as `neap` does | `test_name_cannot_reverse_the_text_of_its_event` |
| The page of a paused site stayed undimmed for 16 s | Only a failed request dimmed it | It is dimmed, and not green, once a request is 4 s old | `test_page_is_dimmed_before_its_request_to_a_paused_site_times_out` |
| "Running programs" was 0 in an outage | It ignored that the history was incomplete | It is "unknown", or a lower bound | `test_program_count_is_unknown_while_the_history_is_incomplete` |
| A map's y label overprinted the caption | | See [gauge-marker-hides-flood](gauge-marker-hides-flood.md) | |

The tests are in tests/cluster/test_history.py and tests/unit/operations/monitor_test.cpp.
