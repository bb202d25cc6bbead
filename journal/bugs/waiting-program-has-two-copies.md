# waiting-program-has-two-copies

**Found by** an independent test of the real programs.

**Symptom.** The loss of two machines lost programs that still waited for their first worker, or were under 10 s old.

**Cause.** Only a running attempt's checkpoint stored the record and the inputs on a third site.

**Fix.** A round with no cut stores the inputs and a manifest at the start, and again whenever they lack copies. The reply to `StartProgram`
waits for it; the program does not. A recovery restarts every program that has such a manifest, and a waiting program gets its entry in the view
after 10 s, like a running one.

**Cost.** In the simulator, a submission with an input of 32 MB returns after 0.9 to 1.35 s instead of under 0.34 s. A short program now writes
its module and inputs to three more files each.

**Tests.** `ThirdCopy.ProgramOutlives*`, and `test_program_that_waits_for_workers_outlives_two_machines` in tests/cluster/test_third_copy.py.
