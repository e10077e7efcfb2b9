# loss-5: one damaged stride cost every older segment

**Found by** an independent check of 9013643, in two ways.

**How it showed.** After one flipped bit, a node dropped all that it kept beyond its peers: 21 sound segments while the peer that had them was restarting, and, with a cold tier,
the last copy of an object that the store had lost.

**Cause.** `Scrubber` and `ColdTierJanitor` each moved the log's start past damage that the answering peers could not supply. That was meant for a node that has lost its `start` file.

**Fix.** Both paths are gone, and only `Retention` moves the start. Without proof it passes only segments that have no file. A damaged stride is asked for until its segment goes like any other, so
damage must not stop that: an unreadable segment is dated by a later one, need not be sealed to expire, and is repaired from the store even if the damage kept it from being sealed.
An independent check then showed the same loss under `expire_by_size`, which the first fix took for proof even within the budget. That setting now costs only the damaged segment, once it is the oldest, and that is merely set aside.

**Tests.** `DeletionScenarioTest`: `expiryBySizeIsNoProofWhileTheNodeIsWithinItsBudget`, `damageThatNoPeerCanRepairForNowCostsNoSoundSegment`, `damageOnTheLargestDiskIsRepairedFromTheStoreAndSkipsNoSecondLook`.

**Cost.** None.
