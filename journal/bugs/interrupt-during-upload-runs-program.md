# Ctrl-C during an upload starts the program on a truncated input

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** The signal also ended the producer of a piped input. `neap run` took the end of the pipe for the end of the input,
ran the program and exited 0.

**Cause.** The interrupt flag was first read 250 ms after the start.

**Fix.** The start is the commit point. The flag is read before each input and just before the start; if it is set, the submission
is discarded and the exit code is 130. After the start, the program is cancelled at once. `neap submit` and `put` do not catch the
signal, so they die before they send anything more.

**Test.** `test_interrupt_during_the_upload_starts_no_program` in tests/cluster/test_command_outcomes.py.
The finder's check waits until `neap programs` lists the upload, which it [no longer does](failed-submission-leaves-program.md), so it needs a delay instead.
