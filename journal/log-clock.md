# One elapsed-time clock in the log

## The problem

Expiry went by wall clocks, and each way in which they can be wrong had been given its own rule: a vote on the time, dates in checkpoints, a doubt of steps, sightings,
and a file by which the operator confirmed a step. A dozen bug notes record the rules' interplay. Two losses were left that no such rule could close (loss-24, loss-131),
because a step and time that has passed look the same. A rolling restart also warned of a step that had not happened. Staleness and the order of openings had the same root.

The premise had been that no monotonic clock outlasts a restart. That is true only of a reboot.

## What was built

The leader counts by `CLOCK_BOOTTIME`; [docs/clocks.md](../docs/internals/clocks.md) has the rules. Where time may have passed unseen, it is left out, which only ever keeps messages longer.

| part | what it gains by itself |
|---|---|
| readings in markers and checkpoints | No wall clock can expire anything (loss-24, loss-131), or make expiry go back (hang-143). |
| the offset in `log-clock`, with the boot's ID | A restart of every process loses no time. |
| the confirmed reading in that file | Idle time outlasts a power loss, to within a minute, with no record in the log. |
| expiry by the heartbeat's reading | A full disk still expires, as nothing need be appended. |
| followers' own counts | A boot clock that runs ten times too fast, and leaps by years, expires nothing early. |
| `start` written before each deletion | A restore knows what has expired, though its clock has lost the quiet spell. Lost objects no longer pass for expired when the clocks are ahead. |

`ClockGrace`, `Sightings`, `SegmentDates` and the five versions of "now" in `PeerArchives` went, about 600 lines. The clock has about as many, and also serves staleness and fencing.

## Options

- **A reading in each batch's header.** It costs 8 bytes and a clock call for each batch. Expiry needs one reading for each segment.
- **A marker each idle minute.** That is only 130 KB a day, but a full disk cannot take it, so the file was needed anyway.
- **A clock for each node, raised to the majority's.** It would do for expiry, but two nodes' readings could not be compared, as staleness and fencing need.
- **Followers vote out a leader that outruns them.** A follower whose own clock stood still would refuse a good leader, and a leap would be in a marker before anyone saw it. Instead the
  leader gives no reading while it is over a second beyond the confirmed one. A checkpoint cannot wait, so it then has none, and the next segment's stands in.
- **Capping such a reading, instead of withholding it.** What was written just after a sleep of 30 days would look 30 days old once the sleep was confirmed.
- **Seeding the clock from timestamps at the upgrade.** That is loss-131 again. Old data ages from the upgrade, and the operator is told.

## What went wrong

All scripted cases passed at the first attempt. A random test of the clock alone (`LogClockTest`: three million steps of elections, reboots and sleeps of up to a day) did not.

| finding | excess over real time | fix |
|---|---|---|
| Voters' offsets from before a gap brought the time that was given up back at the next election. | 13 hours | An offset counts only with the log's last gap. "That gap or a later one" would admit a gap that never reached the log. |
| A follower's own count from before a gap bore out a faulty leader's leap. | 4 hours | A gap caps that count. |
| A rebooted follower set the leader back below a confirmed reading. The clock stood still, and leapt at the next election. | 13 hours | It is never set back below that. |

The aim was that a difference of readings never exceeds the real time, and the test first demanded 0. **That is not met.** A leader loses a network delay, and a later one may go on from a voter that has
not lost it. The worst in three seeds, on three and on five nodes, is 0.9 s; with one host leaping by days it is 7.4 s. Zero would need each offset to be bound to its epoch, a write of the file at each election, and a gap whenever
two leaders fail in quick succession. That was not built at first. [An independent check](check-of-the-clock.md) then found that the excess had no bound at all, and brought it to 0.

Letting simulated days pass by sleep, not by steps, also showed that a reader converted an offer's monotonic time as if it were the boot clock's.

## Costs

A heartbeat is 48 bytes longer and a report 24, which is 0.5% of a link of 2 MB/s. A checkpoint is 40 bytes longer. With the simulator's 16 KiB segments, that made one seed of
`ColdRotTest` overfill its disks by three messages, so the test now sizes its burst by the room that is left. Nothing is added for each message.

## `kestrel expire`

An operator's word about the *time* was the flaw of `clock.confirmed`: nobody could see what it would delete. The command names a place instead, and shows what would go.

- **As a record in the log,** the order would be committed and survive a restore, but could not reach a follower that has no room, which is the one that needs it.
- **As a lease, while the command runs,** it would need no file, but a node that was down would keep the data, and its peers would copy it back.
- **Chosen:** nodes keep the order in a file and pass it on with their accounts. It names its stream and history, so it cannot apply to other messages at the same offsets.

The warning compares the oldest segment's age by timestamp with its age by the clock. It therefore appears at the upgrade, or after the first night off, before anything is overdue.

## Timestamps that cannot be trusted (wrong-29)

Two nodes whose clocks differ cannot tell which is right, so the batch is marked. A bit in the timestamp would have broken programs that read the documented header. A flag in markers would be unknown to a reader that
starts in mid-segment. An optional record of 16 bytes in each such batch has neither fault, and costs nothing while the clocks agree.
