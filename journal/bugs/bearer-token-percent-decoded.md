# bearer-token-percent-decoded

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** A bearer token with an escape such as `%41` is refused.

**Cause.** cpp-httplib percent-decodes header values, so the decoded form of the token was never equal to it. The token file was
also read only up to its first space.

**Fix.** The server restores all header values from the received text. The token is the file's first line, without surrounding
whitespace.

**Test.** `test_bearer_token_is_compared_verbatim` in tests/cluster/test_operands.py.
