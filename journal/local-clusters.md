# Local clusters and tests on real processes

`neap cluster up` starts the sites of the demo, the cluster tests and the baseline, often many clusters at once on one
machine. These decisions keep them apart, and keep the tests independent of the machine's speed.

## Ports

| Option | Outcome |
|---|---|
| Each site binds port 0 | Rejected without a trial: the port is in the ephemeral range, so an outgoing connection can take it while the site is stopped. |
| Probe a port, close it, start the site | Rejected without a trial: two concurrent `up` commands can probe the same port. |
| Bind without `SO_REUSEADDR`, then set it and keep the socket | Chosen. Another reservation's `bind` fails, while the site's listener succeeds. The kernel releases the reservation, so there is no lock file. |

Nothing reserves the ports of a stopped cluster. They are random among 22,768, and `up` names a port that was taken.

## When a cluster is up

After a crash, the view lists the old process as active until it is suspected, so "all addresses are active" can hold
before a restarted site has joined. `up` therefore also requires counters from each site, which only a member reports.

One host, 32 cores shared with other work, one run each:

| Sites | First `up` | `down` | Second `up` | `down` |
|---|---|---|---|---|
| 32 | 0.29 s | 0.16 s | 0.47 s | 0.22 s |
| 128 | 1.51 s | 2.41 s | 2.66 s | 0.36 s |

## Faults that happen under load

A workload of fixed size can end before the fault on a fast machine, and the test then passes without testing anything.
`continuous_load` instead runs rounds until the test writes the item `stop`. Its output is a function of the round count,
which the test computes independently in Python. The demo cannot lengthen its forecast, so it fails unless the forecast is
still running after the join, the leave and the crash.

The test process is a child subreaper. It can thus use `cluster up` as users do, still read each site's exit code, and
fail any test in which a site crashed by itself, even if failover hid the crash.

## Bugs found

- `neap explain` identified an awaited named item by its hash, so a user could not tell which name to write. The test of
  a detached program found it.
- The first archive lacked `neap-worker`, which had no install rule. The test that unpacks the archive found it.
- `./run.sh test` in a minimal Debian root found that the test of an external project needs `make`.

## A loopback address for each test process

Nothing reserves the port of a stopped site, so a concurrent test's `cluster up` could draw it. That was found by reading,
not by a failure. Reserving the port after the site's exit would leave a window, so each test process has its own address in
127.64.0.0/10 instead.
