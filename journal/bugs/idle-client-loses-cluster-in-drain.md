# A client of a large pool never finds the always-on sites (also client-never-finds-always-on-sites)

**Found by** the independent test of large pools at 7f9a980.

**Symptom.** After all desktops had left or crashed, clients dialed only dead addresses.

**Cause.** A site named 16 random members.

**Fix.** It also names up to 16 always-on sites. A pool with none still depends on the random sample.

**Test.** `Discovery.ClientsOfALargePoolFindTheAlwaysOnSitesAfterAllDesktopsCrash`.
