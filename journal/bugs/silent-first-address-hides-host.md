# A host name whose first address drops packets is never reached

**Found by** reading, in the independent test of replication at 7f9a980.

**Cause.** The dialer tried the next address only after a failure, and the handshake timeout ended the attempt first.

**Fix.** It also tries the next address after 250 ms, and takes the first connection.

**Test.** `test_name_whose_first_address_drops_packets_is_reached` in tests/cluster/test_bad_desktops.py.
