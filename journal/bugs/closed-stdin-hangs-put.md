# `neap put NAME -` hangs if stdin is closed

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** The command never exited. With stdout closed, `get` of an 8-byte value exited 0.

**Cause.** The event loop's eventfd got the number of the closed stream.

**Fix.** `neap` first fills closed standard descriptors with `O_PATH` ones, which can be neither read nor written.

**Test.** `test_closed_standard_stream_is_an_error` in tests/cluster/test_command_outcomes.py.
