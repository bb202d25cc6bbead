# Simulator

Fault tests need exact replay, 100,000 short seeds and 1,000 sites.

**Connections, not packets.** A model that drops single messages would test failures that TCP never shows, and miss the
ones it does: a stall followed by a burst, a half-open connection, a reset that arrives late. A packet-level model would
cost an event for each 1,500 bytes. The simulator models connections, and shares bandwidth in chunks of 256 KiB. Neither
alternative was built. A one-way block is harsher than TCP, since the open direction keeps delivering without
acknowledgements.

**A timer queue for each process**, driven by one timer of the simulator. That costs a second heap operation an event,
but a crash is a destructor, a pause is one cancelled timer, and clock skew is one conversion. It delivers 1.4 to 1.7
million messages a second with 5 hosts, and 0.46 to 0.73 million with 1,000.

**Bug found.** The simulator's own random fault test saw a reordered message at seed 303 of 500. Only the accepting end
of a new connection discarded its half-open sockets, so the dialing end could still receive an old connection's message
after a new one's. Both ends now discard them, and the seed remains in the test.
