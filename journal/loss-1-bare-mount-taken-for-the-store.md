# loss-1: a bare mount point passed for an empty store

**Found by** an independent check of 9013643.

**How it showed.** While a folder store was not mounted, the nodes uploaded into the mount point and recycled their copies: 3,840 acknowledged messages
were then on no disk and not in the store. On new hosts, `--accept-loss` gave up the whole cold stream, and `format` went ahead.

**Cause.** Any folder or bucket that answered was taken for the cluster's store.

**Fix.** A store is recognised by an object, `identity`, that names the cluster and its list of members. `GuardedStore` stands between a node and its
store, and turns every call into an outage unless that object is right. `format` writes it, and otherwise only `kestrel claim-store` does. A data folder
remembers that there is one (the file `store`), and a wiped node hears so from its peers. A cluster that never had one adopts its store if an index there has a
node's seal, or at the first upload if nothing can have gone cold yet. `--accept-loss` refuses a store with neither an identity nor objects.

An independent check of the fix found three holes. A cluster of 9013643 that had uploaded, but not yet recycled, adopted a bare mount point; now a folder that an earlier build may have uploaded from adopts only by a seal. That costs a `claim-store --empty` when a cluster that has expired something is first given a store. An identity that `format` had left under the mount still counted after the real store had been claimed, so a node now remembers the
latest claim, which it sees within 10 s, and refuses any identity from before it. And folders of 9013643 that had recycled took a bare mount point's listing for an answer, so old backups passed the comparison with the store.

**What is left.** With every disk gone, `format` cannot tell a bare mount point from a new store. When the real store comes back, the leader now sees
another identity, compares the store with its log, and stops, within about 10 s. What it acknowledged until then has used positions again.

**Test.** `StoreIdentityTest`. With the guard's checks taken out, all of its tests of bare mounts, other buckets and other members fail.

**Cost.** One more object, and one more file in each data folder. A byte in `Account`. `format` needs to write to the store. A changed list of members needs
`claim-store`. A folder store gets a read of 40 bytes before each write and after each miss; a bucket only with each listing and deletion. Reading it
around each call to a bucket too cost up to a tenth of a slow store's speed in `SlowStoreScenarioTest`, and a bucket cannot be swapped under a running process.
