# Timers that do not shrink with the election timeout, and a builder for settings

## Timers

Over twenty classes counted in election timeouts. A quicker fail-over needs a shorter one, but at 3 ms an upload would have counted as hung after 3 s, and a failing store would have been
tried every 30 ms.

| option | verdict |
|---|---|
| A constant for each timer | Changes the defaults on hosts with under 8 cores, whose timeout is 100 ms. It also breaks clusters that raised the timeout for a slow network, as gossip would time out there. |
| A second setting | Those clusters would have to learn of it at the upgrade, and nobody else needs it. |
| **One unit, `backgroundTickNs`: 30 ms, or the timeout if that is longer** | Chosen. No value changes at 30 ms or more, and below that only failure detection gets quicker. |

So the timers are not wholly independent: a longer timeout still stretches them, on purpose. What still reads the timeout itself is the election, heartbeats, check-quorum, the read lease,
the hand-over, and whether a follower's last report still counts. `UploadLeaseTest.shortElectionTimeoutDoesNotMakeASlowUploadCountAsHung` fails without the floor.

## The builder

A new setting had to be added to sixteen calls of a constructor with twenty arguments. Fourteen of them now name only what they change, through `Settings.toBuilder`. The two that remain are the defaults and
the cluster file's parser, which should fail to compile when a setting is forgotten, as should the builder. An annotation processor could generate the builder, but would be a new step of the build for one class.
