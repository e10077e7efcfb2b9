# access-5: one key could lock the others out

**Found by** an independent check of 9013643.

| how it showed | cause | fix |
|---|---|---|
| One key held every session. | Places were counted without regard to keys. | Once all are taken, the key with the most gives way to one that has at least two fewer (`SessionCounts`). |
| A capped key's backlog kept new publishers out for minutes, even once it was revoked. | A slot's queue outlived its session, and drained at the cap's rate. | What an ended session left is dropped. Its client had been told nothing of those messages. |
| An admin key revoked made-up IDs until it could not be revoked itself. | The table must fit in a checkpoint. | A reserve that only the nodes' key can use. `key revoke` uses that key if it lies beside the cluster file, or is named. |
| A reader that claimed a negative position got repairs without limit. | A subtraction overflowed, and was paid into its budget. | The position is clamped first. |

**Test.** `GreedyKeyTest`, with one for each.

**Cost.** A checkpoint may be a thirty-second of a stride longer.

**The client table.** A key with a wide range could fill it for good. Two rules now hold.

- Fences and checkpoints say which key has opened an ID, and once the table is an eighth full, a revocation frees the IDs that only that key opened and that never had a message. They are set aside until the revocation is
  committed, so that it can be undone, and are not opened again meanwhile.
- An ID that has had a message can never go, or its numbers could be sequenced again. So the last eighth of the table is kept for keys of at most 256 IDs.

Tests: `GreedyKeyTest.revokingAKeyFreesTheClientIdsThatItNeverUsedAndNoOthers` and `keyThatUsesEveryClientIdItCanLeavesRoomForNarrowKeys`; `LedgerTest.freeingIdsIsUndoneAndRestoredLikeAllElse`.

A fence has 48 bytes for 32, and an ID without a message takes 8 more in a checkpoint. Of the 32,768 IDs, wide keys can open 28,672, or about 22,800 if none has had a message. IDs that a narrow key opens
once the table is an eighth full are never freed: noting its key too left no room for 400 gateways that open at once on the simulator's small strides.

An independent check filled the table with 20dc3a8 and then upgraded. That release did not note keys, but none of its publishers can talk to this one, so the next revocation of any key frees all its IDs that have had
no message (`LedgerTest.revocationFreesTheUnusedIdsOfAnEarlierReleaseUnlessThatWroteIt`). If the culprit was revoked before the upgrade, make a key and revoke that.

**Look-ups.** An independent check suspected that a key with many client IDs could make another key's old retry wait for all of its own. In the simulator, that retry waited for 284 of 300 look-ups. Keys now take turns (`Waiters`;
`GreedyKeyTest.keyWithManyOldRetriesDoesNotMakeAnothersWaitForThemAll`). Such a key can still use up the table of recent positions, so that others' retries need a look-up sooner.
