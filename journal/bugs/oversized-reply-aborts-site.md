# A message above 256 MiB aborted its sender

Found by the independent test of the clients at 7f9a980.

**Symptom.** `readmit_site()` with an address of almost 256 MiB aborted two of three sites.

**Cause.** The site copied the address into its error, and `MessageStreamWriter` asserted the size and the attachment count of each message.
Any sender whose message grows with user data could reach that assertion.

**Fix.** The writer splits such a message into fragments, and the reader joins them. The limit now applies to a fragment, so a peer still cannot
make a site allocate over 256 MiB ahead of the bytes that it sends. A site answers a request above 128 MiB, an address above 1,024 bytes and an
upload with an overlong name with an error that does not repeat them.

**Tests.** `TlsNetworkTest.DeliversMessagesAboveTheLimitsOfAFragment` and `LargeReplyTest.OversizedRequestsAreInvalid`. The original case passes.
