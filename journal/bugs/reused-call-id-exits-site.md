# A client that reuses the id of a released call ends the site

**Found by** an independent test of the real programs.

**Cause.** A released readmission or recovery still replied, to whichever call then had its id. That call's own reply found no entry, and threw.

**Fix.** Such a reply goes only to the call with the same serial number. A release also ends a recovery's survey, so that a client that
sends the call again is not told that another recovery is being planned.

**Test.** `CallId.LateReplyToAReleasedCallDoesNotAnswerTheNextCallWithItsId`.
