# The schedule runs in a supervisor process

**Problem.** A desktop joins at 18:00, leaves at 07:00 and must be free at once on request. A site that has no successor
must stay up with no workers. A leave cannot be withdrawn, and a site's worker count is fixed for an incarnation.

| Option | Verdict |
|---|---|
| systemd timers that start and stop the unit | Edge-triggered: a boot in the middle of a period needs separate logic, an unprivileged user cannot pause, and there is no state with no workers |
| Withdraw the leave, and resume the workers in place | New transitions in membership, placement and the scheduler, which the fault tests do not cover |
| A parent process that starts and stops the site | Chosen. The protocols see only leaves and restarts, and an absent site holds no memory. |

Only the last was built. Its cost: in a cluster with no servers, all sites restart together twice a day.

The schedule is a function of the wall clock, evaluated each second. Comparing the local hour and minute would switch
twice at a boundary in the repeated hour of autumn, so periods are converted to absolute times first.

The dashboard is an ordinary client of its own site, on other threads, so it adds no protocol. It samples nothing until
its first request: with one configuration file on 1,000 desktops, unconditional sampling would gather a million reports
in each interval.

The expected finish is not extrapolated from the time since submission. Under earliest-deadline-first, the last scenario
of a night waits for hours, and would appear days late once it starts. It uses the remaining run time instead.

A first version also ran programs with equal deadlines in turn. A screenshot of a real cluster showed one at 18% expected
to finish before one at 33%: they share the cores, and the estimate now does the same.

cpp-httplib 0.11 buffers a header line of any length and queues any number of connections, in the site's own process and
before the token is checked. `BoundedHttpServer` gives it a stream and a thread pool with limits.

The schedule test first used libfaketime, and in 2 of 7 runs the site never exited after its leave. libfaketime shifts
absolute monotonic timers too: under it, a timerfd that is set to a past time, as Asio does for an expired deadline, does
not fire. A preloaded function that fakes only the wall clock passed 16 of 16 runs.

## Review of the clock shim

A model that did not write the change reviewed it. **The test is as strict as before.**

- No assertion, timeout, load or sequence of times changed. The test still demands that the site's process exits, so a hang
  in the product would still fail it.
- Both clocks stand still between two settings, and the time zone is the same. All dates are in January, so the fixed offset
  of +01:00 is right. The expected log line for 17:59 fails if the shim is not loaded.
- The shim leaves `time` and `gettimeofday` real. No source of the site calls either.
- The diagnosis was reproduced without Neap: a monotonic timerfd that is set to the absolute time of 1 ns fires at once, but
  under libfaketime it does not fire within 500 ms at a past date, and `timerfd_settime` fails at a future one.
