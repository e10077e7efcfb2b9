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
