# A second site on a running site's directory exited 1

**Found by.** The independent test of the operator's tools at 7f9a980.

**Symptom.** The exit code was 1, not 2, so the systemd unit would restart it for ever.

**Cause.** A held lock was an ordinary `StorageError`.

**Fix.** It is a `StorageLockedError`, which the daemon reports as a conflict, with the remedy. The store opens before
the listener, so the same holds if the address is equal too. An occupied port alone still exits 1: any program may hold
it, and only for a moment.

**Test.** `test_second_site_on_a_data_directory_exits_2` fails on 0.3.0.
