# crash-3: a node with another `segment` was let in

**Found by** an independent check of 9013643, which replaced a host and gave it a cluster file with 4 MiB in place of 8.

**How it showed.** The node caught up and led, and `status` was healthy. Its checkpoints were committed on every disk. The two correct nodes then refused
their own folders at the next start, and advised an empty one.

**Cause.** Only a node's own ballot held it to the size, and an empty folder has none.

**Fix.** `segment` is part of every key under which nodes elect, replicate, announce or exchange seals, as the list of members is. Greetings carry a digest
of each setting, so the log and `status` name any that differ. No other difference keeps a node out. The errors about a foreign folder now say to leave it as it is.

A second independent check accepted a loss with another size in every file. The cold tier's indexes were then unreadable, and passed for none, so its stream was given up.
That start is now refused, by the size in the store's oldest imprint.

**Test.** `OtherSettingsTest`, `StatusTest.nodesWhoseSettingsDifferAreNamedAndOnlySegmentCallsForAction`.

**Cost.** New keys, and 20 bytes more in `State`. A folder that was refused for its size keeps that size, so the node needs a new one. A log into which
such a leader has already written is not repaired.
