# loss-24: clocks that stepped ahead expired young messages

**Found by** an independent reading of the documents at 9013643: they promised that no safety depends on a clock, and admitted that a majority's wrong clocks delete the archive.

**How it showed.** With every node's clock stepped a year ahead, as by one bad time server, the cold tier was emptied within seconds.

**Cause.** Expiry went by the median of the wall clocks, which guards only against a minority.

**Fix.** `ClockGrace`. For expiry, a node's clock runs no faster than its monotonic one. A step ahead of over a second is logged, recorded so that it outlasts a restart, and not followed until the clock is set back,
the operator confirms it, or a whole retention has passed. By then all that was dated before the step is too old in any case, so the wait needs no operator and loses nothing. An hour's wait, as for a shortened `retention`,
was rejected: a setting is changed by somebody who is watching, and a clock is not.

An independent check showed the fix on real processes, and found four ways round it: a confirmation that no step had needed stayed for the next one; a step that was not quite undone let a second one pass, or was forgotten at a restart;
and setting slow clocks right expired what had been written meanwhile, as dates had stood still. Three had one cause: only steps ahead were followed up. Now every step either way moves the doubt by its size, each step ahead
starts the wait again, and the wait is timed by the clock that is believed. A confirmation is deleted within a second.

A second check found that the warning and the runbook advised a confirmation just when it does harm, after slow clocks are set right; they now say to confirm only time that has really passed. It also found that looking for the file
listed the whole folder every second, and stopped a node that had no descriptor to spare. The look is now one `stat`, and may fail. And a shortened `retention` ended the doubt at once; that now goes by the retention in force.

**A start.** A node still believed the clock that it started with, as a year's step looks just like a year's outage. The two need not be told apart: keeping messages longer loses nothing. A node now records the time that it believes, every 10 minutes (more often if the retention is short),
with the monotonic clock and the boot's ID. On the same boot it measures the gap. After a reboot the whole gap is a step like any other. With no record it goes by the log's last timestamp, and on an empty folder by its peers. Four rules keep the cost down:

- A doubt ends as far as a majority believes that time anyway, so hosts that are rebooted in turn keep nothing longer.
- A step no longer starts the wait again, but waits its turn. Otherwise hosts that are off every night would keep ever more.
- What is gone already is still explained by the clock at the start, up to the log's last timestamp. Otherwise backups would call missing, and upload again, what the store has expired since.
- After a step back and its undoing, only the time since the last timestamp before it is in doubt. A glitch of a moment used to halt expiry for a retention.

A confirmation no longer counts for as much as the clock was seen to go back, so it cannot expire what slow clocks dated.

**Still open, as no fix is possible.** Clocks that were slow from the founding on were never seen to go back. Their step looks just like a suspension, or across a reboot like an outage, and a confirmation says that it was one. Without the confirmation nothing is lost.

**Tests.** `ClockGraceTest`, of which `norDoesItIfTheClocksWereAlwaysSlow` is expected to fail. The simulator's scenarios that use a step to let days pass confirm it, as an operator would. Simulated hosts now have boot IDs.

**Cost.** After a majority of hosts were off together, messages are kept that much longer, and up to 10 minutes more, for one or two retentions of running time, unless the operator confirms. Disks without a cold tier need that room.
A clock that is set right while its host is off cannot be told from one that is only partly set back, so the time since the step stays in doubt. A file, `time`, and one small write at that interval; an earlier release ignores it.
