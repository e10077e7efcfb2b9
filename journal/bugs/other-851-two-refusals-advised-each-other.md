# other-851: two refusals each advised the state that the other refuses

**Found by** an independent check of [loss-732](loss-732-last-loss-was-ignored-with-a-cold-tier.md)'s fix, on real processes.

**How it showed.** A backup with messages that an earlier loss had given up was restored, and was also made the store. The node said to cut the folder. After the cut, it said to restore that backup again.
From a store that nodes had signed, it copied those messages back by itself, and asked for the same cut.

**Cause.** `last-loss` was compared with the folders, but not with the store.

**Fix.** The same check covers what a node has seen in the store beyond its log. It comes before any copy, and names the objects to move aside.

**Test.** `LastLossTest.storeWithMessagesThatWereGivenUpIsNamedAndNotCopied`.
