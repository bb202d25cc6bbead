# `neap get` mixes two values if its temporary file does not open

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** With one free descriptor and a concurrent overwrite, the output was 64 MiB of the old value and then the new one,
with exit code 0.

**Cause.** The second open of the temporary file was not tested, and a closed file meant "a small value", which goes straight to
the output.

**Fix.** A failed open is an error. The descriptor of `mkstemp` is closed first, so one free descriptor suffices.

**Test.** `test_chunked_value_never_bypasses_its_temporary_file` in tests/cluster/test_command_outcomes.py.
