# hang-12: once the temporary folder had been swept, no node could read S3

**Found by** an independent check of 9013643, which removed `/tmp/kestrel-s3-*` as a job that clears old files would.

**How it showed.** Uploads went on, as their threads had connected before, but every replay of the cold stream got nothing until the nodes were restarted.

**Cause.** The process that runs the S3 client was started again only if it had died, not if its socket had lost its name.

**Fix.** `AgentStore` replaces it then too. Calls that are under way fail once, and are tried again like any others.

**Test.** `AgentStoreIT`. **Cost.** None.
