# loss-1: a bare mount point passed for an empty store

**Found by** an independent check of 9013643.

**How it showed.** While a folder store was not mounted, the nodes uploaded into the mount point and recycled their copies: 3,840 acknowledged messages
were then on no disk and not in the store. On new hosts, `--accept-loss` gave up the whole cold stream, and `format` went ahead.

**Cause.** Any folder or bucket that answered was taken for the cluster's store.

**Fix.** A store is recognised by an object, `identity`, that names the cluster and its list of members. `GuardedStore` stands between a node and its
store, and turns every call into an outage unless that object is right. A data folder
remembers that there is one (the file `store`), and a wiped node hears so from its peers. A cluster that never had one adopts its store if an index there has a
node's seal, or at the first upload if nothing can have gone cold yet. `--accept-loss` refuses a store with neither an identity nor objects.

An independent check of the fix found three holes. A cluster of 9013643 that had uploaded, but not yet recycled, adopted a bare mount point; now a folder that an earlier build may have uploaded from adopts only by a seal. That costs a `claim-store --empty` when a cluster that has expired something is first given a store. An identity that `format` had left under the mount still counted after the real store had been claimed, so a node now remembers the
latest claim, which it sees within 10 s, and refuses any identity from before it. And folders of 9013643 that had recycled took a bare mount point's listing for an answer, so old backups passed the comparison with the store.

**Who may write the identity.** At first `format` did, so each host that was formatted before its mount was up gave its own bare mount point one, and an identity that one host can write alone proves nothing.
Now `format` leaves only a random number (`StoreProbe`). A node writes the identity once a majority has read the same number, which bare mount points on separate hosts never give, and no message is taken before that. Otherwise only
`kestrel claim-store` writes one. A running node also puts back the identity that it has read, if that is deleted from a store that has its seals; a lifecycle rule used to stop the uploads.

**What is left, and why no node can fix it.** Suppose that every disk is lost, and that a majority of the hosts see one and the same empty store, as with a mistyped bucket. `format` then has the cluster file, the keys, empty folders and an empty store.
On the first day it had exactly the same, and had to go ahead. A record could tell the two apart only from outside the folders and the store, so `format` leaves a mark beside the cluster file, and refuses an empty store if it finds that. But that folder may be
read-only, or be deployed afresh with the hosts. An explicit step for founding would not help: whoever formats means to found, and would take it. When the real store comes back, the leader sees
another identity, compares the store with its log, and stops, within about 10 s. What it acknowledged until then has used positions again.

**Test.** `StoreIdentityTest`, and for the mark `DisasterIT.coldTierAloneIsEnoughToGoOnFromButNotToFormatOver`. With the guard's checks taken out, all of its tests of bare mounts, other buckets and other members fail.

**Cost.** One more object, and one more file in each data folder. Nine bytes in `Account`. A new cluster's first message waits up to five election timeouts longer. `format` needs to write to the store. A changed list of members needs
`claim-store`. A folder store gets a read of 40 bytes before each write and after each miss; a bucket only with each listing and deletion. Reading it
around each call to a bucket too cost up to a tenth of a slow store's speed in `SlowStoreScenarioTest`. A bucket [can be swapped too](loss-26-an-empty-bucket-was-adopted.md), so it is now also read before a local copy goes.

**Later.** [Each founding now has an ID](../stream-id.md).
