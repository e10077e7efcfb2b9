# Queues bounded in time

The mechanisms described here have since been [replaced](credit-and-fair-queueing.md).

**Problem.** [A full connection](a-full-connection.md) gave each gateway its turn, but at the end of a queue of 1 MiB. An independent check slowed the store to 1 MB/s under three `Kestrel`s with timeouts of 0.5, 2 and 5 s. Each had
ten gateways, a twin and a runaway thread. Its rule is that every ID is acknowledged at least every 20 s, and 18 of 31 were not: their messages got in, but always late. A size that is 10 ms of a healthy cluster is 10 s of a slow one.

Each cell is one run of that check, unchanged, beside other clusters and builds. Each row adds to the one above.

| design | the longest silence of any ID, s | what the record then showed |
|---|---|---|
| none (8dfa85b; e3c8d47) | 25; 56 | From the independent checks |
| `Depth` on the outbox and on each lane's `Handoff`; gateways take turns by bytes | 17, **30** | What had been sent before the slowdown took 10 to 16 s to drain. And one connection stood still for 2 s at a time |
| twins on a connection of their own; gateways share at most 512 KiB | 19, **20.2** | |
| the same with 256 KiB | 16, **24** | The worst ID numbered its own messages, and spent 23 s being told, one at a time, that they skipped ahead |
| a number that skips ahead is told so without waiting for room (09ac559) | 6, 9, 12, 17 | |
| depth returns gradually | 6, 7, 13 | |
| a held caller's turn is kept | 9, 10, 10, 12, 13, 13, 14 | Always an ID with 64 KiB messages, whose turns are now rarer |

The runs differ most in how full the disks were when the store slowed. With no room left, the stream is 150 to 400 KB/s for the first 10 to 17 s, and 64 KiB cannot be answered in 0.5 s. So the margin is thin, and the last two rows seem to have met no such case.

**Choice.** One rule, in `Depth`, for both queues: once something has waited for a whole span, the queue may hold only what leaves it in one. The span is 50 ms in a lane. In a client it is an eighth of the timeout and two
round trips, since distance is no queue. Silence changes nothing, so no caller is held for a fail-over, and a new client starts with no bound.

| also needed | or else, by reasoning unless figures are given |
|---|---|
| The lane's queue is bounded too | Another connection's runaway puts up to 512 KiB in front of everyone on that lane. We had taken this for a fault of the client alone |
| Turns go by bytes | Three gateways with large messages take most of each round |
| A held caller's turn is kept for 1 ms, while the cluster is slow | A thread has only one message waiting, and loses its turn while it fetches the next. An independent trial found shares 91 times apart, for messages of 200 and 20,000 bytes; then they were within 1.6 and 1.4, and **2.17** in the last check, which is [open](bugs/bugs.md#open) |
| A message whose turn comes too late for an answer is refused, if others wait and nothing depends on its number | Each turn goes to a gateway's oldest message, which then times out. One with many threads would never be acknowledged |
| A draining outbox lets one message in each half timeout | The bound itself would get `pub --seq` refused, which [a slow store](slow-store.md) must not do |

`SlowClusterTest` runs the real client in the simulated world. We took each of these parts out in turn; two of its tests passed regardless, until their disks were made slower.

| not chosen | why, by reasoning |
|---|---|
| a connection for each gateway | 400 threads or sockets in one process, and each would still fill its own megabyte |
| taking back what is not yet on the wire | It has been given numbers, so its gateway would have to drain it at one share of the rate: minutes |
| a short span always | Every hiccup of a disk would hold callers |

**Wrong guesses.** We took the standstills of 2 s for the lane's fault. They were a twin that lagged into the cold tier, where each look-up took its whole timeout: a limit that we had documented, and left to the user.
And with a store of 0.4 MB/s, four `pub`s still had 28,000 messages time out, against 56,000 before. We blamed bursts that restored the depth at once, and made it return gradually; that left 20,000 and 27,000. The likelier cause, from a log of the depth, is that
the check starts a new `pub` every few seconds, which sends its backlog before it has learnt anything. At 1.2 MB/s none timed out, but none had in the last run before either, so that shows no gain.

With depth returning at once, `RejoinScenarioTest` also failed: 14 copies of 30 were hurried, where it asks for 15. It had 21 once depth returned gradually, as it has with no bound in the lane. Its slow disks move about 6% less with the bound than without; that is with
segments of a few kilobytes, where the lane's refill is a large part of each commit.

**The price.** Gateways of one `Kestrel` that publish side by side now have at most 256 KiB unanswered, not 1 MiB. That holds their callers sooner in a fail-over, and lowers their top rate when commits are slow: an independent reader
measured 26 MB/s against 99 in the simulator, with commits of some 10 ms. At first an idle second gateway was enough to cost that; now both must have published within a timeout. Widening the bound by the shortest round trip gave only 29, and
was dropped. Widening it by the recent one would let a runaway's own queue justify itself. A gateway that needs more should have a `Kestrel` of its own.

That reader also found that `close` could deadlock once twins had a second thread, and wrote `GatewayMayhemTest`, which checks every outcome against the stream under random faults.

## An unknown message keeps its place

The same check found two messages behind later ones. Each had been reported as unknown and was then turned down for lack of room, so the gateway gave its number to a later call. We had first changed the documents to say so.

Keeping such a message in the outbox until there is room would stop the whole connection, and hide the refusal that users must see. So its gateway keeps it (`Resends`), tries the first one ten times a second, and refuses new messages meanwhile. (At first it failed retries of old ones too.)
A refusal is also no longer reported until all behind it are answered: if one of those stays unknown, the hole before it must be filled by the same message, so both are unknown. `UnknownOutcomeTest` has the three ways in.
A `Connection` is as before, since its caller keeps the messages and the numbers.
