# One table of tuning parameters

## Problem

At 47c9845, about 920 numeric constants were compiled in, and the daemon could set one. An experiment on real machines needed a
rebuild and a new copy to every machine. The fault simulation drew 49 values, and its pools had at most 32 sites, so no seed took
the branches that a pool of over 64 sites takes. The link's cost was five constants, from 8 to 80 ns a byte.

## Options

| Option | Result |
|---|---|
| One struct for each site, reached through `Platform` | Rejected. 161 of the first 1,260 objects of a build include `platform.h`, and so do nearly all simulation tests. They take 10 to 20 s each, so every new parameter would cost about an hour of CPU time. Free functions and small classes would also need a new argument |
| Abseil flags | Not built. They have names and parsing, but no ranges, and `std::chrono` durations need a wrapper |
| Variables of the process, in one header for each mechanism | Chosen. A use is a plain read, and a new parameter rebuilds only the users of its header |
| Convert `SiteLimits` to such variables too | Rejected. One fault gives a single simulated site a channel limit of 0, and about 50 tests set limits for their own cluster. Its fields and the cost model's are in the same table by name |

The table has 124 names: 78 former constants, 23 limits and 23 values of the cost model. Constants that bound a format, a message or a
promise stayed constants, and so did most divisors and secondary bounds, which nobody has had a reason to tune.

A parameter has one range, for `--set` and for the simulation, so a value that can be set is of a kind that has run under faults. That does not
hold for the 46 fields, which the scenario draws from shorter lists.

The five link costs are now multiples (1, 2, 2, 6 and 10) of one rate. It is 125 MB/s until the planner has measured four transfers. Four of
the defaults are thus unchanged, and one fell from 50 to 48 ns. The gain on slow links was not measured.

## Results (simulated)

Two new seed ranges give a third of the parameters a random value, two thirds of those at an end of the range, and count most pools as large.

| Seeds | Count | Failed | CPU time for each |
|---|---|---|---|
| From 22,000,000,000 | 1,250 | 0 | 0.5 s |
| From 23,000,000,000, with verified programs | 1,250 | 0 | 1.8 s |

I had expected the branches of large pools to fail some check, since they had never run under faults. They did not. These are still pools
of at most 32 sites, so the seeds cover the branches and not the scale. Time dilation is still 1 in all of them.

## Compile time

Parsing the project's headers is 60% of a typical object's 14 s. A precompiled header of the libraries alone saved 8%, and `-O1` 8 to 20%,
since the time goes into instantiating Abseil's maps and the variants of messages. A precompiled `frame_runner.h` or `simulated_cluster.h` saved
40 to 60% on two files, but takes 20 s and 300 MB to build. Neither is in the build. These are single measurements on a loaded host.
