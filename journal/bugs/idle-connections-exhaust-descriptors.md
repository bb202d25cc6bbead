# Idle connections without the key took all descriptors

Found by the independent test of the clients at 7f9a980.

**Symptom.** Under `ulimit -n 1024`, 1,020 idle connections kept a client with the key from connecting.

**Cause.** The oldest incomplete handshake was closed only above a fixed count of 1,024.

**Fix.** That count is at most half of `RLIMIT_NOFILE`.

**Test.** `tests/cluster/test_descriptor_limit.py`, which fails at 7f9a980.
