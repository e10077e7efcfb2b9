# hang-1061: one restored follower stopped a cluster in the middle of an upgrade

**Found by** an independent check.

**How it showed.** Two nodes ran 0.3.0 and one 0.2.0. A follower was refilled with `kestrel restore`, and the other upgraded node then stopped talking to the older one, so nobody led. Later in the upgrade the same step shut out every older gateway.

**Cause.** `restore` wrote the file `encrypted`, the node obeyed it with no loss accepted, and its headers told every peer, which believed them for good.

**Fix.** Removal ended it, and no repair: this release [does not speak version 8](../deleting-version-8.md), so it has no such file and heeds no header. It also sends nothing that 0.3.0 would take for a raise.

**Tests.** `PreviousReleaseIT.followerThatComesBack...` keeps the kind of fault, with a restored, a wiped and an old follower between 0.3.0 and this release.
`nodeThatStartedCutOff...` there and `EncryptedClusterTest.headersOfNodesAndRelays...` fail if a header says 9 too early.

**Cost.** No rolling upgrade straight from 0.2.0.
