# loss-1001: replacing a standby that kept more than the voters dropped unexpired messages

**Found by** an independent check.

**How it showed.** The voters kept 16 MiB, and a standby everything. A second standby came into good standing with only what the voters had. `member remove` took the first without a word, and a replay from the start then began at number 321.

**Cause.** Expiry counted the standbys, but the choice of where a copy starts, the taking back of older segments, and the sources of both did not. Nothing asked what a removal would take with it.

**Fix.** All of those go by [what all members hold](../the-streams-start.md). `member remove` refuses to remove the only holder of unexpired messages, or a member that is down and may be that, unless it is given `--drop-oldest`.

**Tests.** In `StreamStartTest`: `standbyThatReplacesTheOnlyKeeper...`, `standbyThatJoinedWhileTheOnlyKeeperWasDown...`, `wipedVoterCopiesFromAStandby...` and `removalOfTheOnlyHolderIsRefused...`.

**Cost.** A wiped voter that keeps more than the other voters copies the standby's part before it votes. A script that removes the member with the largest budget needs the flag.
