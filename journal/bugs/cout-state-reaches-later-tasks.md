# A task's settings of std::cout reached later tasks

**Found by** an independent test of the workers during the work on 0.4.0.

**Symptom.** A precision that one task had set was seen by later tasks of its worker.

**Cause.** `ModuleState` restored only the module's own variables, and the streams belong to libstdc++.

**Fix.** `StreamState` copies the settings of the six output streams after loading. They are restored when a call ends, and set
aside while it is suspended. `std::locale::global` was refused already.

**Regression.** A tester's task left a facet on its stack in `std::cout`, and the restore crashed when it destroyed that locale. The
replaced locale is now leaked; the `dead_facet` case tests that.

**Test.** The `stream_settings` cases of `test_standard_streams_carry_no_state` fail with the worker of a238824.
