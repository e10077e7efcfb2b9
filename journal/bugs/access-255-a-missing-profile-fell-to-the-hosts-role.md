# access-255: with a named AWS profile missing, the nodes used the host's role

**Found by** an independent check.

**How it showed.** The service could not see the profile's file, and every request was signed with the role's key.

**Cause.** A profile counted as set up only if a file had it.

**Fix.** A profile that is named counts as set up, so the call fails and names it.

**Test.** `S3CredentialsIT.nodeWaitsForTheFileOfANamedProfileAndDoesNotActUnderTheHostsRole`.

**Cost.** None.
