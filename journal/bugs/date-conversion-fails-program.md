# Converting a constant date failed the program

**Found by** the independent test of the SDK at 8ef1b2b, as a lead.

**Symptom.** `gmtime_r` failed with "made the forbidden system call 'openat'".

**Cause.** glibc reads /etc/localtime at the first conversion, even to UTC, and again in each `mktime` unless `TZ` is set.

**Fix.** A worker has `TZ=UTC0`, and loads that zone before it enters the sandbox. The static results of `gmtime`, `localtime`, `asctime` and
`ctime` belong to the call, since another task could otherwise change them during an undeclared access.

**Failed attempt.** ebe13bc zeroed those results before each call. An independent test found that a global reference to one then read as
1900-1-0. Each call now starts from their values after loading (`test_global_reference_to_the_result_of_gmtime_keeps_its_value`).

The same lead named `perror`. It did not fail, and now has a test too.

**Test.** `test_library_function_needs_no_forbidden_system_call` in tests/cluster/test_worker_reuse.py.
