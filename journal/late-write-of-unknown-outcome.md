# A write of unknown outcome can follow another client's delete

This breaks no promise. P2 says that a read returns the latest saved write, and that a write of unknown outcome may take effect later, but
not after a later write of the same client.

- A write with no reply has not ended, so it is concurrent with every later operation. The history is linearizable with the write placed at
  the moment when it was saved. The checker in tests/support/history demands such a moment for each one.
- `WriteHistory` refuses a write whose client has made a later one to that name, and any write that is as old as an entry that it has forgotten.
- Each `neap` command is a client of its own. Its exit code 4 says that the write may still take effect.

`OperationsTest.WriteOfUnknownOutcomeFollowsOnlyTheDeletionOfAnotherClient` shows both cases.

A stronger guarantee needs trusted clocks, or a write that is conditional on a version that its client has just read. That would be a new
feature, at the cost of a round trip for each write and of retries under contention.
