# A client of 0.2.0 loaded the library of 0.3.0 and crashed

**Found by.** The independent test of the operator's tools at 7f9a980.

**Symptom.** A client that was built for 0.2.0 ended with SIGSEGV when it read `get_status().sites`.

**Cause.** 0.3.0 added fields to three public structs, and kept the SONAME.

**Fix.** The library is `libneap_client.so.3`, so the loader refuses older clients, which must be rebuilt. Two layouts
have used the number 2, so no library can serve both.

**Test.** `ClientAbi.MatchesTheGoldenFileOfItsVersion` compares the definition of each public type with the golden file
of the SONAME's number. It compares text, since sizes miss a field that fills padding, as one of the three did.
