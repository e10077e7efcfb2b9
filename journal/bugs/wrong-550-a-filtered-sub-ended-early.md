# wrong-550: `sub --to TIME` with a filter left out the last messages

**Found by** an independent check. It came with the fix of [hang-283](hang-283-a-filtered-sub-did-not-end.md), and was in no release.

**How it showed.** With a fast clock, or while the nodes' disks stalled, `sub` stopped early and exited 0.

**Cause.** The search took any place that it was given for the end. But a time that has not come is found at the source's present end, which earlier stamps may still follow.

**Fix.** `Found` says whether the stream has passed the time, and the search asks again until it has.

**Test.** `TimeSearchTest`.

**Cost.** One optional byte in `Found`. A source of 0.2.0 never says so, and `sub` then ends as it did in that release.
