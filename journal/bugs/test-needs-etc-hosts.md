# A network test needs /etc/hosts (N46)

**Found by** the final check in a clean Debian 12 root.

**Symptom.** `PeerMayBeDialedUnderTwoNames` failed there.

**Cause.** It dialed `localhost`, which such a root cannot resolve.

**Fix.** It dials `127.1`, which also goes through the resolver but needs no file.

**Test.** The test itself. It was not run again in a clean root.
