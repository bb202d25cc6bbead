# collect-age-uses-site-clock

**Found by** an independent test of the real programs.

**Symptom.** A site's wrong date made `collect` publish an old forecast or refuse a new one.

**Cause.** `check_age` used the program's submit time, which a site's clock gives.

**Fix.** It uses the attempt's own start time. One that is over an hour in the future is refused, because its age is unknown.
Programs of 0.1.0 have no attempt, and keep the site's time.

**Test.** `test_collect_accepts_a_new_forecast_from_a_site_with_a_wrong_date`, and `test_forecast_from_the_future_is_refused`.
