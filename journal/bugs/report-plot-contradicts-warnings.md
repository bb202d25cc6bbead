# report-plot-contradicts-warnings

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** With a long output interval, the plot lacked the table's peak, and "Earliest" was up to an interval early.

**Cause.** Samples and the starts of intervals were shown as exact.

**Fix.** A plot has the largest depth so far at any step, and states its interval. "Earliest" is a range if the interval exceeds a minute.

**Test.** `test_plot_and_times_agree_with_the_warnings_at_a_long_output_interval` in tests/cluster/test_flood_report.py.
