# bearer-token-percent-decoded

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** A bearer token with an escape such as `%41` is refused.

**Cause**, by the tester's reading. cpp-httplib decodes header values.

**Status.** Open.

**Test.** `test_bearer_token_may_contain_a_percent_escape` in tests/cluster/test_known_commands.py, expected to fail.
