# Sites that save slowly become suspect, and their saved state is discarded

**Found by** the independent test of replication at 7f9a980. Twelve sites left together, the voters returned first, and the program rolled back.

**Cause.** A site announced that it was offline only after it had saved its replicas, and the voters waited just 2 s for that.

**Fix.** The announcement precedes the saving. While a majority of the voters runs, exits that wait for the view or for other leavers wait
up to 22 s. A site that crashes while it saves is awaited like any offline site, and abandons its unsaved copies when it restarts.

A leave with no quorum still cannot be recorded, so the returning voters take that site for crashed until it returns.

**Test.** `GracefulStop.SitesThatSaveSlowlyAreAwaited` fails at 7f9a980.
