# Sanitizers and protocol models

The fault simulation has one thread and samples its schedules. Sanitizers cover memory errors and real threads, and the
models cover every schedule of a small configuration.

## Sanitizers

The first runs gave no report: ASan and UBSan on the unit tests, 150 fault seeds and 10 cluster tests, and TSan on 58
unit tests and the same cluster tests. There are no suppressions. With most sources to compile, the ASan run took 33
CPU-minutes and the TSan run 24. A fault seed takes about 0.8 CPU-seconds under ASan.

- A `neap-worker` built with TSan exits with status 1 at startup. It has one thread, so the run uses the normal one.
  The ASan worker runs inside the sandbox.
- Under TSan, three single-threaded tests of the simulator and of TLS took over 20 s each, so those suites are excluded.
- A site's stderr goes to its log, and a test may kill it, so reports go to a directory that must stay empty.
  A write moved before its lock in `StatusCache::get_documents` was reported as a data race, and failed the run.
- `fuzz_test` passed under ASan and UBSan, but took 148 s, so the script leaves it out.

### A false report inside cpp-httplib

One CI run reported a race between `memcmp` and `memcpy` in the uninstrumented `libcpp-httplib.so`. The disassembly puts
both under `Server::parse_request_line`, at its `static const std::set` of methods. The first thread calls
`__cxa_guard_release`, which TSan intercepts; later ones test the guard with an inlined `movzbl`, which it does not see.
The report was rare because TSan orders any socket read after any earlier socket write, so it needed a second request to be
parsed before the first was answered. `test_first_http_requests_overlap` forces that order.

| Option | Result |
|---|---|
| No change | The same report in 20 of 20 runs |
| The suppression `race:libcpp-httplib` | Rejected: the library is on the stack of every handler, so it hides our races too |
| The suppression `called_from_lib` | Rejected: it also hides the library's copies from our buffers |
| Serve one request from memory before the threads start (chosen) | No report in 100 runs, and still no suppression |

With the change, an unlocked write added to the request handler failed the concurrent clients test in 3 of 3 runs.

Repeating the TSan run found a second report of this kind. The disk writer posted a copy of an exception to the loop, and
copies of `std::runtime_error` share their text through a reference count inside libstdc++. With the writer delayed after
the post, TSan reported it in 20 of 20 runs, and in none of 20 once the writer posted a `std::string`.

## Models

Neither model found a violation, and all 17 mutations are caught. Each event handler is one `d_step`, as it is one turn
of the event loop in the code.

| Model | Reconfigurations, batches, restarts | States | In CI |
|---|---|---|---|
| `shard_failover` | 2, 1, 1 | 1,054,441 | yes |
| | 1, 1, 2 | 827,745 | yes |
| | 2, 2, 0 | 525,070 | yes |
| | 3, 2, 0 | 3,826,867 | no |
| | 2, 1, 2; 1, 2, 2; 1, 1, 3 | stopped after 60 s on a loaded machine | no |
| `ownership_transfer` | | 285,733 | yes |

The rule that a position's epoch outranks its sequence number matters only when two disks hold divergent batches, which these bounds
cannot produce. So a site may now restart with a batch that an earlier epoch abandoned. The model passes, with 1,193,985 and 976,205
states for the first two rows, and the mutation `ignored_position_epoch` is caught.
