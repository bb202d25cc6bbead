# Chromium's renderer disconnects in a dashboard test (T3)

**Found by** a run of the full test suite at 7f9a980, beside heavy other load.

**Symptom.** `test_every_forecast_of_a_night_is_listed_with_problems_first` failed once.

**Cause.** Not confirmed: it was not reproduced, and no log remains. ChromeDriver reports a disconnected renderer when its TCP
connection to the browser is not made within a fixed time, which heavy load can cause.

**Fix.** The driver uses a pipe instead, which has no port and no such timeout. If the failure returns, the guess was wrong.

**Test.** None fails without the change. The browser tests pass with it.
