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

**Open.** A key with a wide range can still fill the client table for good. The log does not say which key opened an ID, so neither a quota nor
freeing them on revocation can be derived from it without a new format of checkpoint.
