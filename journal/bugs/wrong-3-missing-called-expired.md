# wrong-3: what one node lacked was called expired

**Found by** an independent check of 9013643. This page is about readers; retries have their own.

**How it showed.** `sub --from start` skipped messages that were seconds old and exited 0, and a start at a time or position was told "expired".
It took a node whose store was not mounted, one failed `stat` in the store, a new or removed `cold_store`, or one node with a smaller budget under
`expire_by_size`. A relay that was cut off also sent readers of a recent time to its own old end.

**Cause.** Every answer about the start of the stream was "the oldest that I can see". The cold tier's start was the first name in a listing.

**Fix.** Expiry is a record, and absence proves nothing.

- `Expiry` is now kept with or without a cold tier, and for size as well as age. The cold tier's start never passes it. If the record has been lost
  with every disk, the age of the first message that is left stands in for it.
- `PeerArchives.expiredEnd` is what a node may call expired: what is on record, and kept by no node that answers. Offers carry it. Between that and a
  node's oldest position, searches answer `MISSING`; the reader asks the other nodes, and fails with an error that says "missing" after 3 s.
- A time beyond a source's last batch is a question about the end, which only a current source answers.
- `verify --cluster` starts at the record, so objects that are gone from the start of the store fail it.

Three hangs in the same code went with it (hang-7). A search keeps its ID when the source changes, and a source that could not answer is not asked again
until the others have failed too. Bisection gallops past holes in the store. A start inside a hole gets the error.

**Test.** `MissingOrExpiredTest`. All but its test of old folders fail without the fix.

**Cost.** `Offer` has 4 more bytes, and `Found` a new result. Every node has an `expired` file. Once something has expired, a node that has just started
answers no question about the start until it has heard all peers, or 20 election timeouts have passed. Under `expire_by_size` it must also hear a majority.

**A node that is down.** What only such a node kept under `expire_by_size` at first counted as expired. Counting every silent node would fail each replay from the start while any node is down, even with equal budgets,
where that node will let the same go as it catches up. So nodes tell each other the size limits that they know of, and record them in the file `size-limits`. While a silent node has a greater limit than all that answer,
what it may keep is missing, and a replay from the start gets an error. The tests are `whatOnlyANodeThatIsDownKeeps...`; the cost is that error, and 40 bytes in `Account`.

**A node that has just died.** Its last account counted for 20 election timeouts, which with a long timeout outlasted the readers' patience, so what had merely expired was called missing. A node now says that it cannot tell while a peer that
keeps more is overdue by a second. The test is `whatANodeKeptWhenItDiedIsNotCalledMissingOnceTheOthersLetItGo`.

**The record and the store.** An independent check found two more faults, both after `expire_by_size` had been used. One reader at a gap in the store that was on record moved the cold tier's start past the gap, and so hid the young
messages before it. The start now passes a gap only if its age says so; otherwise that reader alone is told that it is missing. And what had gone by size before there was a store was called missing once the record was lost, in a restore, or had never
been made, under 9013643. The store now keeps that much of the record, in its object `start`, and a store of 9013643 is taken to start where it does, as that release took it. The tests are `readerAtAGap...` and `whatWentBySize...`.

An independent check of these fixes found three more. A store that took no writes failed the review at `start`, and so was neither read from its start nor expired; that write now comes last, and may fail. With no budget, files that were set aside
shrank the limit of `expire_by_size` and never went. And a follower whose reads hung could not expire, so its claim to the old start failed every replay from the start; what a node has let go for its age has now expired whoever holds it.
That also ends a false "missing" while the node with the largest disk is down. The tests are `storeThatTakesNoWrites...`, `filesThatWereSetAsideMakeWay...` and `peerThatCannotExpire...` in `MissingOrExpiredTest`.
