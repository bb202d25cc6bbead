# collect-age-uses-site-clock

**Found by** an independent test of the real programs.

**Symptom.** A site's wrong date makes `collect` publish an old forecast or refuse a new one.

**Cause**, by the tester's reading. `check_age` compares a site's clock with the client's.

**Status.** Open.

**Test.** `test_collect_accepts_a_new_forecast_from_a_site_with_a_wrong_date` in tests/cluster/test_known_programs.py, expected to fail.
