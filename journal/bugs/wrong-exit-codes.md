# wrong-exit-codes

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** Some usage errors exit 1, and a second `neap remove` exits 0.

**Cause.** Addresses, program ids and the configuration file were checked after parsing, where any failure gives 1. The catalog
confirms the removal of a recently removed program, which it cannot tell from a repeated request. `neap recover` printed through
stdio, whose errors nothing checked, so it exited 0 with its output on /dev/full.

**Fix.** The parser checks those values, and that `--http` has a token file. `neap remove` looks the program up first. `neap
recover` prints through the checked stream, and exits 4 if it cannot print after it has applied a recovery.

**Cost.** One more request in `neap remove`.

**Test.** `test_usage_error_exits_2` in tests/cluster/test_usage.py; `test_second_removal_of_a_program_exits_3` and
`test_recover_fails_if_it_cannot_print_its_plan` in tests/cluster/test_operands.py.
