# An independent check of the clock, of expiry and of the keyed hashes

The questions were whether a young message can expire, whether more can go than `kestrel expire` shows, and whether a disk can fill unannounced.
[log-clock.md](log-clock.md) has the design.

## What broke

| finding | how it showed | fix | test |
|---|---|---|---|
| On real hosts, every election dropped the time since the last marker, and marked a gap. | Nodes that were stopped for their retention of 20 s kept the messages for 24 s more. | Heartbeats name a gap by its marker's reading. | `ExpireIT`, `idleTimeOutlastsAnElection...` |
| A voter's clock from an earlier epoch brought lost time back. | A new marker looked a day old, with sound clocks. | A vote names its epoch, and has a lower bound from that leader alone. | `dayThatOneLeaderHasMissed...` |
| A leader whose only heartbeat had been late lost time without a gap. | A day was lost unmarked, so stale messages would look fresh. | A vote has an upper bound too. | `leaderWhoseOnlyHeartbeatWasADayLate...` |
| Time namespaces share a boot ID, but not the clock. | A process in a new namespace read a year more. On a majority, that would expire everything. | `BootClock` leaves the namespace's offset out. | `BootClockTest` |
| An order deleted a fork's set-aside file, whose messages were later than any that the preview showed. | The file went. | Such a file goes by its own timestamps. | `orderTakesASetAsideCopy...` |
| A checkpoint just before a gap's marker could outlive that marker, and make young messages look old. | By reading only. | It has no reading. | none |

The first hid from the simulator, where no time passes between an election and its marker, so the two readings were equal. The one test on real processes asked only that nothing
expire too soon. A rule that errs on the safe side needs a test of the other side too.

## The bound

The random test's limits had been raised from 0 and 2 s to 1 s and 10 s. They are 0 and 2 s again, with the same seed and workload.

| state | sound clocks | one clock leaps |
|---|---|---|
| as found | 0.9 s; a day when scripted | 7.4 s |
| votes bound to epochs, and the three changes below | 0 | 4.5 s |
| also: a rebooted follower counts from the confirmed reading | 0 | 3.7 s; dropped, as it gains little and risks needless gaps |
| instead: a leader is believed for 300 ms beyond the confirmed reading, not 1 s | 0 in five seeds | 0.6 to 1.1 s in five seeds |

The three changes were not measured apart.

- A leader is set back without a gap only for drift, that is, by a follower whose count once agreed with it. A rebooted follower used to set it back by up to 100 ms, which the next leader took up again.
- A heartbeat carries the running reading. One that stood still after a correction let followers count on from too high a value.
- A reading that only one voter has is capped by the others' upper bounds. A new leader waits for its clock to pass the log's last reading, and does not run on from it.

Binding votes to epochs was expected to cost a gap whenever two leaders fail in quick succession. It does not, as a later epoch than the log's counts too. The price is the second exception in
[docs/clocks.md](../docs/internals/clocks.md#how-exact-it-is). A gap also arises if every process stops within 100 ms of an election, before the file has the new epoch.

With a leaping clock, 2 s is a result and not a theorem. Let one node be down, another reboot, and the third lead. In one run 300 ms pass; in the other the leader's clock leaps by 300 ms. No node can tell them apart,
and that can be repeated. So the true bound is for each reboot or election, and the documents say so.

`verification/model/clock.pml` holds, and finds each of the first three faults when its rule is taken out.

## What held

- A released cluster's store expires by age, and no sooner than the retention after the upgrade. A restore does not miss what a release had deleted without a record. Both are now in `ReleasedClustersIT`.
- An order after a rollback, by reading: within one history an offset always means the same bytes, and an accepted loss voids the order.
- The keyed hashes condemned and withheld nothing in 240 total power losses under load, mixed with new keys, missing hashes, full disks and wiped disks (`SoundSegmentsTest`, 40 seeds).
- A leader without a free descriptor holds up no publisher, and stops on request (`DescriptorsIT`).

## The tests that had been changed

| test | verdict |
|---|---|
| `ExpiryClockTest` | Fair, and mostly stricter, as it bounds expiry on both sides. The restore without `start` was lost, and is back: it now says "missing" until the clock has made up the quiet spell. |
| `ColdRotTest` | The old test was wrong. With 300 messages, one case of 12 fills the disk to 0 bytes, and three messages rightly time out. The new burst could shrink unnoticed, so it has a lower limit. |
| `ExpiryScenarioTest`, `DeletionScenarioTest`, `FullDiskScenarioTest` | As strict. Days pass by sleep, not by steps, and no assertion has changed. One added wait of 150 ms follows from the documented rule. |
| `RetentionTest` | As strict. The deleted method tested sightings, which are gone. |
| `ForgedSegmentTest`, `SealsIT` | Stricter: two expected failures now must pass. |

## What stands, by reading

- The warning of late expiry compares timestamps with the log's clock. While timestamps are ahead of the wall clock it is silent, and only the warnings of room remain.
- A set-aside file that cannot be read at the first look keeps that verdict until another file goes, or the node restarts. It only stays longer.
- An unproven segment is withheld while one peer's seal disagrees and the other peer is down.
