# A forecast that lost volume was published

Found by reading, in the independent test of the forecast at 7f9a980. `volume_error` was only printed. No run has shown
a value other than 0.

**Cause.** Nothing tested it.

**Fix.** `write_result_files` throws before it writes anything.

**Test.** `ResultThatLosesVolumeIsNotWritten` in tests/unit/flood/scenario_test.cpp.
