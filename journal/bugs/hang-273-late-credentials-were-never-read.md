# hang-273: a credentials file that appeared after the start was never read

**Found by** an independent check.

**How it showed.** After a power loss, no message was taken until the nodes were restarted.

**Cause.** The SDK watches only the files that exist when its provider is made, and the first provider was kept.

**Fix.** A provider, and the client with its region, is kept only once it has supplied credentials.

**Test.** `S3CredentialsIT.nodeWaitsForTheFileOfANamedProfileAndDoesNotActUnderTheHostsRole`.

**Cost.** None.
