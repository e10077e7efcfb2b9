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

**Still open.** A node believes the clock that it starts with. If a majority is stopped, and started with clocks a year ahead, its disks and clocks are just those of a cluster that was down for a year, which must expire
what it has. The monotonic clock does not outlast a reboot, and the store's clock cannot be had from a folder. Not counting the time for which a node was down would keep every archive beyond its retention after any outage.

**Tests.** `ClockGraceTest`, of which `stepWhileTheNodesAreStoppedExpiresNothing` is expected to fail. The simulator's scenarios that use a step to let days pass now confirm it, as an operator would.

**Cost.** A clock that is set right while its node is stopped cannot be told from one that is only partly set back, so the time since the step stays in doubt. A file, `clock`, once there has been a step. If a majority's slow clocks are set right, messages are kept that much longer, for one retention at most, unless the operator confirms the step.
