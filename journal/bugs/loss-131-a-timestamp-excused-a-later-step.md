# loss-131: timestamps that were ahead excused a later step

**Found by** an independent check of 2bccf5ee. The fix of [loss-24](loss-24-clocks-stepped-ahead.md) had caused it.

**How it showed.** All clocks were 40 days ahead for some seconds, and the cluster was later upgraded. When the clocks stepped ahead again, messages that were minutes old expired.
New folders that were restarted within 10 minutes did the same, with no upgrade.

**Cause.** With no file `time`, a node believed the log's last timestamp, which stays ahead. Its right clock then passed for a step back, and the next step ahead for the undoing of that.

**Fix.** A timestamp that only stands in for the record excuses no step, and the record is written at once, so that no later start goes by the log.
The record of a new folder is marked as such until the node has run with a log for a while, so a restart does not stop it taking over its peers' doubts.

A restore on empty folders believed the last timestamp too, which loses messages if the clocks are still ahead. It now believes no time at all.

**Still open.** The first start after an upgrade believes a timestamp that is ahead, if the clock is ahead then too, as earlier builds did. That looks just like a stream that was quiet for so long.
Believing no time there either would stop expiry for a retention after every upgrade, and so fill disks that have no cold tier.

**Tests.** In `ClockGraceTest`: `timestampsThatAreAheadAtAnUpgradeExcuseNoLaterStep`, `norDoTheyOnNewFoldersThatAreRestartedSoon`, `restoreOnEmptyFoldersWhileClocksAndTimestampsAreAheadExpiresNothingYoung`, and `norDoesAnUpgrade`, which is expected to fail.

**Cost.** One small write at such a start. After a restore on empty folders, the cold tier keeps everything for one more retention, unless the operator confirms the clocks.
