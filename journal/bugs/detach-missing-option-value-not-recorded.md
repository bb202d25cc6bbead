# A `run --detach` whose option lacked a value was not recorded

Found by the independent test of the forecast at 7f9a980. After `--deadline $UNSET`, `collect` published the earlier
forecast.

**Cause.** CLI11 throws before it assigns any option, or takes `--detach` or a scenario as the value.

**Fix.** After a usage error, a second, lenient parse extracts the scenarios, the connection and the output directory.

**Test.** `test_option_without_a_value_is_a_failed_attempt` in tests/cluster/test_flood_publication.py.
