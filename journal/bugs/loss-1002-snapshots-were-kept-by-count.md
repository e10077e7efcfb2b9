# loss-1002: after a restore from the cold tier, a service had no usable snapshot

**Found** by an independent check, in two ways. Three copies that shared a folder and had started together left three snapshots of the same few seconds. And one copy, beside a store that was away for three intervals, pruned the last that the store reached. After the restore each was renamed `*.lost`, the first inputs had expired, and the state was gone.

**Cause.** Folders and buckets each kept the newest three, by two pieces of code.

**Fix.** One rule, `SnapshotRetention`, serves both: [the oldest unexpired snapshot always stays, with others at doubling ages](../snapshots-that-count.md).

**Tests.** `SnapshotRetentionTest`, `SnapshotMirrorTest.freshHostFindsASnapshot...` and `ServiceRestoreIT.serviceGoesOnFromItsOwnFolder...`. They fail if only the newest three are kept.
Three tests demanded exactly three snapshots, or waited for earlier ones to go. `ServiceTest` and `ServiceIT` now leave the count to the rule's own tests, and `ServiceRestoreIT` deletes the earlier ones itself.
