# Timing a sample of messages at each stage

## The problem

Runs at the peak had a p99 of 186 and 570 ms, and a node could offer only the means of its commits and syncs. A throw-away patch had shown that the disk was
59% of the median in good runs, and that in bad ones nearly all the time passed before a lane saw the message. Ingress and the disk writer were about to be
redesigned, so the instrument had to be always on, reach from the gateway to the callback, and survive those changes.

## Options

Only the last was built. The others were ruled out by argument.

| option | why not, or why |
|---|---|
| A timestamp in each message | It changes the bytes that are laid out once, for every message. |
| One tracer at a time | A stall would count as one sample however many messages it delayed: coordinated omission. |
| A ring of every write and commit, joined afterwards, as the patch did | Each thread stores in every cycle, and the rings need tens of MB or are lapped in a stall. |
| Every nth message, chosen by the leader | Followers and gateways would have to be told which, on the wire. |
| **The message that reaches each 32 KiB of the log** | Everyone knows a position, so all choose the same messages unprompted. A hook is one call with a position that the thread already has. |

The price is that samples are weighted by bytes. `StageCollector` runs in `cli` and is no `Worker`, so that the simulator gains no task; there the ring fills, and sampling stops.

A node's histograms cannot say what the *slow* messages waited for, nor see the gateway or the deciding follower. So `node --trace` writes the samples out, and `bench` joins them.
It is off by default because the file grows without limit. Turn it on for an experiment.

## What it costs

This change gains no speed. Each cost was measured by itself.

| measurement | result |
|---|---|
| One thread that samples, stamps four stages every 16 messages, and collects; five runs of 100M messages | 3.6 to 4.3 ns a message once warm, and no allocation. This leaves out traffic between cores |
| Profile of the leader at 1M msg/s on tmpfs: samples inside the hooks | core 4 of 1,066; lanes 11 of 5,764; disk writer 3 of 341. Inlining may hide a few |
| The collector's thread in that run, with `--trace` | 28 ms in 3 s |
| Three alternating runs at 500k msg/s from 16 sockets on tmpfs, p50 / p99 in ms: without | 1.39 / 7.0, 0.75 / 2.6, 1.74 / 11.1 |
| The same, with the stamps and the trace | 0.94 / 3.7, 1.20 / 7.8, 0.92 / 3.3 |

Other work used 4 to 23 cores around those runs, so they rule out only a large cost. One pair at the peak held 1.88M msg/s without and 1.75M with, the second beside
more other work. No comparison was made on a quiet machine. In the runs at 500k the generator was late by 74 to 91 µs at p50 and 0.8 to 1.8 ms at p99.

## What it showed at once

With other work on 7 to 16 of the 32 cores, neither this build nor the one before held 2M msg/s. At the p99, 3.13 s of 3.17 were in `offer`: the busiest gateways
were held back for seconds while their admitted messages passed in milliseconds. A node's own histograms cannot see that wait.

## Mistakes

- **A thinner trace at first kept every nth mark.** From a spacing of 1 MiB, as in a long run, those are the ends of strides, which no message reaches, so nothing was
  sampled. A test that expected more samples than it got led to this. A hash now chooses the marks.
- **The node to blame cannot be read off at the commit,** because by then the awaited report has come, and all nodes may be level. The leader notes whom it awaits at each
  heartbeat instead (`CommitWaits`). It also notes how late the heartbeat was, or a leader that had been paused would blame its followers.
  Lateness first went by the heartbeat's due time, which a status request moves into the past; it now goes by the regular gap. That was found by reading, and has no test.
- **`offer_us` could not clear the generator,** as it includes back-pressure. `generator_late_us` counts from the end of back-pressure. It is still large while a backlog of seconds is
  offered, and rightly so: the loader's thread is then the limit.
- `promtool check metrics` refuses milliseconds and microseconds in names, so two gauges were renamed.

The dashboard's queries were run against a real Prometheus. Its panels were not seen in Grafana.
