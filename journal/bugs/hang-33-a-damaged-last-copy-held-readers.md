# hang-33: readers waited for ever at damage in the only copy

**Found by** the simulator, with seed 930062291 of 3303f0c2.

**How it showed.** A reader from the start never found its place, and got no error.

**Cause.** Two nodes had expired a segment. The third still had it, damaged, and the majority's time had since gone back, so it did not expire there. As that node claimed the segment, the stream
started there for everybody. It could neither read it nor have it repaired, and "cannot read it now" is no reason for a reader to give up. Damage further on in such a last copy held readers in the same way.

**Fix.** A node whose first segment is damaged, on record as expired, and on no peer that answers, sets that file aside, so the stream starts after it. The peers' word is no proof, so nothing is deleted.
Any other damaged stride that no answering peer has is called *missing*, as a hole in the cold tier is: a reader gets an error after 3 s, and a search goes past it.

**Tests.** `MissingOrExpiredTest.startThatOnlyADamagedCopyOutlastsHasExpired` and `replayThatComesToDamageInTheOnlyCopyIsToldSo`.

**Cost.** The sound strides of a segment that is set aside are not served.

An independent check of 3303f0c2 found the second form with real processes, and with seed 914009316.

**Damage in every copy** still held readers, as a further check showed: each node took its peers' claims for copies. A stride is now missing too once every peer that answers has said that it cannot
read it. A peer that is merely slow says no such thing (`replayThatComesToDamageInEveryCopyIsToldSo`, `damageIsNotMissingWhileSlowPeersHaveASoundCopy`).
A wide hole took minutes to ask about, stride by stride, so one such answer stands for its whole run of damage (`wideHoleInEveryCopyHoldsNoReader`). A reader that is tied to one node
may thus be told "missing" of a stride in that run which a peer has yet to supply.

**With a cold tier** readers are told too, whether the store's copy is gone, rotten or not yet made (`replayIsToldOfDamageThatTheColdTierHasNoSoundCopyOf`, `replayIsToldOfDamageThatCameBeforeTheUpload`).

**Uploads** did not go past such a segment, so the disks filled for good. Once it is the first on a disk and due to be recycled, and its damage has been beyond repair for 10 s while a majority answers, the node now sets its file aside, without recording it as expired.
The uploads then go on from the log's new start. Nothing is deleted (`uploadsGoOnPastDamageInEveryCopy`, `uploadsGoOnIfEveryCopyIsDamagedAfterTheUploadAndTheStoresToo`, `uploadsGoOnIfEveryCopyIsCutShort`, `uploadsGoOnIfNoCopyCanBeRead`).
The cost: until then, uploads stop 16 segments after it. Afterwards its sound strides are not served, and its file takes room until it is older than the retention.

An independent check found that a file which was cut short on every node was never set aside. It is now (`uploadsGoOnIfEveryCopyIsCutShort`). At first so was one that gave read errors, but a further check showed that
copies which could have mended each other were then lost to an error that passed (`copiesThatCouldNotBeRead...`).

**With a member down, or read errors,** the uploads long went on waiting, as [going on lost what could have been mended](loss-104-copies-were-set-aside-while-a-peer-was-down.md). Files that were set aside now mend each other through the store (`Salvage`).
Each node puts its sound strides there as signed pieces. Whichever then has all of the segment holds it against the seal, and uploads it. So the uploads need wait for nobody
(`uploadsGoOnWhileTheOnlyNodeWithASoundCopyIsDown`, `uploadsGoOnIfNoCopyCanBeRead`). The tests of that loss are unchanged, but for `UnequalDisksTest`'s with a standby, which demanded the wait itself. It now demands the whole stream afterwards.

It missed a copy that was still in a log: see [hang-633](hang-633-salvage-missed-a-larger-disk.md). It costs a new folder in the store, which each voter lists every ten minutes. Until the member returns, the segment's sound strides are not served, and the store has a hole there, which `verify` names.
