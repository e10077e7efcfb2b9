# Forwarding on a crowded host

## The problem

On a host with far more runnable threads than cores, 400 gateways offered 500,000 messages a second through one [relay](forwarding-relays.md). 1.8M timed out while a majority was up.
A run of direct gateways on the same host had 143,000 timeouts, and that one included an outage.

## The trace

That run's records were enough.

- Nearly all the messages that timed out were in the stream in the end. They were late, not lost.
- The leader named no bottleneck, and committed in 12 ms. It sequenced about 220,000 a second, but 1.2M a second for the moment in which the relay was dead.
- Every busy gateway got a multiple of 104 messages a second, mostly 520. That is the relay's turn of 16 KiB, so the queue stood in front of the trunks.

`TrunkLimit` set a trunk's window to the last interval's rate times 4 ms. If a thread waits for a core, a window takes longer than 4 ms to be acknowledged, so each limit gave a lower rate and that a lower limit.
It ended at the floor of 32 KiB. Six such trunks, at one window in 6 ms, carry 220,000 messages a second. The backlog then never ended, so the limit was never lifted.
After a fail-over every gateway had used its whole credit, which is many seconds of that rate. The heartbeat went on all the while, so nobody went direct.

## The mends

`CrowdedRelayTest` gives a thread 0.2 ms on a core after each wait. These figures are of one seed.

| | 16 MB/s offered; the relay waits 10 ms | the lane waits 10 ms | 120 gateways use their credit at once; the relay waits 55 ms | a light gateway's p99 on a full link |
|---|---|---|---|---|
| before | about 4 MB/s | about 4 MB/s | 7,081 timeouts | 8.7 ms |
| A silence counts as at most 2 ms when the link's rate is measured | all, p99 20 ms | all, p99 20 ms | 800 timeouts | 10.4 ms |
| and a starved relay closes its link (`StarvationMeter`) | the same | the same | none | the same |

A full link delivers steadily, and a crowded thread in bunches, so silence tells the two apart. These were considered and not built:

| option | why not |
|---|---|
| Measure the peak rate | One repaired loss acknowledges a whole window at once, which would lift the limit just when the link overflows. |
| A gateway goes direct when its bytes have waited long | It cannot tell a starved relay from a full link, a capped key or a slow leader, and going direct makes those worse. Only the relay knows that it was off its core. |
| The relay grants credit | The credit is used within a millisecond of a fail-over, before any measurement. |

## Starved gateways were called silent

On four crowded cores, an audit saw relayed gateways reported as silent, but no direct ones of the same threads. A gateway that moves sent its presence just after the Hello that ends its old session,
so that report was dropped. A gateway that ran every 2 s was thus unheard for 4 s. It now reports first, and `ForwardingTest` has the case.

That audit also saw 39 messages time out after the relay was replaced. Two runs on less crowded cores did not repeat it (the longest waits were 0.2 and 0.4 s), and it was not traced.
A move takes about five polls, and maps memory on the gateway's thread, so a starved thread with many gateways is the likeliest cause.

## Other attempts to break it

Eight gateways sent messages of 1 byte to 64 KiB through 50 random faults in a row, on five seeds: the relay paused or killed for up to 700 ms, pauses around the heartbeat's limit, paused nodes and single lanes, and 15% loss.
No message failed, and each was delivered once, in order and unaltered. Every gateway returned to its relay.

## The peak

Before these mends no relayed run had held 2M, and the guesses were the busiest gateway's ring or its credit. This time we read each thread's time on a core, and its wait for one.
Each row is one run of 4,000 gateways and 8 relays on a quiet machine with 32 cores, on tmpfs, with 9 s of warm-up and 4 s measured. The leader has 6 cores and 2 lanes unless a row says "defaults".
All rows have the mends above. The two halves of the table ran on different machines, and only the second had its memory touched beforehand.

| offered | variant | answered a second | p50 / p99 | forwarders' cores |
|---|---|---|---|---|
| 2M | direct, defaults; two runs | 2.0M, 2.0M | 9 / 41 ms, 4 / 21 ms | |
| 2M | defaults | 0.9M to 1.6M | 1.1 / 5.6 s | 6.9 |
| 4M | | 2.9M to 3.1M | 79 ms / 5.4 s | 5.0 |
| 4M | W | 3.0M to 3.4M | 78 ms / 5.4 s | 7.5 |
| 4M | W, and the forwarder sleeps 250 µs between cycles | 3.1M to 3.3M | 65 ms / 6.0 s | 4.1 |
| 4M | the same, with the nine busiest gateways direct | 3.2M to 3.7M | 50 ms / 4.7 s | 4.2 |
| 4M | W, and relays do not take in the stream | 3.9M to 4.0M | 11 ms / 4.1 s | 7.8 |
| 2M | F, G, C, defaults | 2.0M | 5 / 533 ms | 5.7 |
| 2M | F, G, C | 2.0M | 2 / 11 ms | 5.8 |
| 4M | F, G, C | 3.0M to 3.2M | 41 ms / 5.2 s | 4.1 |
| 4M | F, G | 3.0M to 3.4M | 25 ms / 4.7 s | 3.8 |
| 4M | F, C | 3.4M to 3.9M | 30 ms / 4.5 s | 6.6 |
| 4M | F, G, C, and relays do not take in the stream | 4.0M | 5 / 84 ms | 7.4 |

In every row with a p99 over 100 ms whose relays took in the stream, a subscriber also fell out of the archive of 512 MiB.

**At 4M the machine is out of cores.** Feeding eight relays and verifying their copies takes 7 to 8, and the loaders take 9. Fair sharing then puts the whole shortfall on the busiest gateways, which had looked like a limit of theirs.
Sending them direct does not mend it. Their ring does bind if the relay waits long: in the simulator, one gateway got 13 to 15 MB/s through a relay that waits 10 ms.

| change | what it gains by itself | kept |
|---|---|---|
| W: trunks of 2 MiB, acknowledged every 16 KiB | Nothing clear, and the lanes' sockets dropped datagrams. | no |
| F: tunnels to followers are swept every 20 ms, not every 1 ms, while the leader's are busy | A million fewer looks a second for a relay with 500 gateways, by arithmetic. It was not timed alone. | yes |
| G: the relay gathers for four times the lane's pace, or 2 µs for each tunnel | The forwarders use 2.5 fewer cores. On the full machine the rate **fell** by 14%, as the relays' copies took those cores. | yes |
| C: page colouring of the sessions' rings | Nothing. It is the commit "Spread the rings of sessions over the cache", and its revert. | no |

G is the least certain. It stays because it was in every run that held, and because a relay on a host of its own has no seven others to give its cores to. The runs that held also had C, and were not repeated without it.

Two lanes at 4M spend 0.5 µs on a message. A profile on a busy machine was flat: about half of a lane's time went on cache misses in each session's dozen objects, a sixth on system calls and a tenth on tags.
Without those misses a lane would need about 0.25 µs. To try next: keeping a relayed session's state in one array, and a relay that only forwards.
