# hang-1360: the highest `max_sessions` left no room for any large filter

**Found by** [an independent check](../check-of-the-budget.md) of [the budget](../one-budget.md). No release has it.

**How it showed.** A node refused a `max_sessions` of 20,000, and said that its heap holds 13,312. With that number set, a subscriber of 100 separate topics got none of its messages.
It was told that other large filters had taken the room, though there were none. With 12,312, or on 2acda214, it got all.

**Cause.** The places could take all of the budget's reserved part. Filters of over 30 ranges, and a relay's C and SoupBinTCP sessions, reserve from what is left.

**Fix.** The start leaves 32 MiB unreserved, or half in a small heap. That is 70 of the largest filters for one key. To lower the highest `max_sessions` instead would have stopped nodes that 0.3.0 had started.

**Cost.** At the highest setting, with every place and all that room in use, the collector's free quarter is 32 MiB smaller.

## other-1361: a heap that 0.3.0 had named was refused after the upgrade

**How it showed.** For 20,000 sessions, 0.3.0 asked for `-Xmx665m`. A node that ran with it exited at the first step of a rolling upgrade, and asked for 728. The changelog did not warn of that for nodes.

**Cause.** The budget was sized to agree with the old sum at 528 MiB only. Each further MiB of heap holds 40 sessions, where it held 64.

**Fix.** What the old sum accepted still starts, with the advice as a warning. Such a server's memory is not bounded by the budget, as it was not before.

**Test** of both: `HeapNeedTest`.
