# access-1048: a cluster that was restored on one host later admitted programs that do not encrypt

**Found by** an independent check.

**How it showed.** A backup from before the raise was restored on one node. After that node had got a new disk, and all had lost power, a reader of 0.2.0 read the stream in the clear.

**Cause.** Only the restored folder recorded the rule. The other nodes had it from greetings, in memory.

**Fix.** Removal ended it: this release [cannot send or accept an unencrypted datagram](../deleting-version-8.md), so there is no rule to forget.

**Tests.** `EncryptedClusterTest.nodeAnswersAHelloOnlyFromVersionNine`, on a log at version 8, and `PreviousReleaseIT.restoredClusterWhoseLogWasNeverRaised...` with a real program of 0.2.0.

**Cost.** `--allow-unencrypted` is gone.
