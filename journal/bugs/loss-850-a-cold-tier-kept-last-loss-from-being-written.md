# loss-850: a cluster with a cold tier never wrote `last-loss`

**Found by** an independent check, on real processes.

**How it showed.** A cluster with a cold tier accepted a loss, and took 100 more messages. Then the store and two disks were lost, and the third node was down.
A bare `--accept-loss`, on a backup from before the first loss, gave up that node and its messages.

**Cause.** The store was taken to outlive every disk, so the file was not written. That also kept a drill from leaving a record which binds the real cluster.

**Fix.** The file is always written. It condemns no message if the store knows of its history or a later one: `claim-store` has then settled which was real, and the start has entered that.
It still makes a bare flag wait.

**Test.** `DisasterIT.lossIsNotedWithAColdTierTooAndStatusNamesItOnceTheStoreIsLost`, and `LastLossTest.noteOfADrillThatTheStoreHasSettledCondemnsNoRealMessage`.

**Cost.** A drill on a copy of the store leaves the file too, as one without a cold tier always did. Beside the next drill's cluster file, or the real one, it stops a restore until it is moved aside. The refusal says so.
A loss that an earlier release accepted with a cold tier has no such record.

**A wrong guess.** The wait for absent nodes does not look at the store's highest history, which seemed a second hole. But the node has entered the store's owner by then, and refuses to start beside a later history
unless the operator has given that up with `claim-store --history`. Real processes waited, as does `LastLossTest.storesRecordOfALaterHistory...`.
