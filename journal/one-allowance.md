# A crowd that trails must weigh less than one flow

The mechanisms described here have since been [replaced](link-scheduler.md).

**Problem.** Each reader had a window of its own, which shrinks only on loss. So 300 replays took 300 shares of a node's
link against replication's one, and kept its queue full. [It first showed](leaving-a-relay.md) as acknowledgments 13 s late.

**In small, on separate machines.** 3 nodes capped at 400 Mbit/s, 100k msg/s from 40 gateways for 20 s, 8 MiB segments, and
3 hosts of 100 subscribers. *Lapped*: they read their host's relay, and are all stopped for 4 s. *Direct*: there is no
relay, so they want 40 times what the two followers' links carry. Each figure is one run, over tunnels whose speed varies.

| | acknowledgment p99 | longest gap | sequenced a second |
|---|--:|--:|--:|
| nobody behind | 9.5 ms | 21 ms | 100k |
| lapped, before | **5.0 s** | 101 ms | 80k |
| lapped, after | 21 ms | 26 ms | 100k |
| lapped, after, with 0.5% loss | 38 ms | 29 ms | 100k |
| direct, before | **8.5 s** | 24 ms | 77k |
| direct, after, with 0.5% loss | 17 ms | 15 ms | 100k |
| *the last version, on other machines:* nobody behind | 153 ms | 208 ms | 100k |
| lapped | 153 ms | 209 ms | 100k |
| direct | 20 ms | 10 ms | 100k |

The gap of 208 ms came with nobody behind too. Its cause was not found; it is about TCP's shortest timeout, so the tunnels are the first suspect.

The crowd still gets 23 to 46 MB/s of each follower's 50. With 10 subscribers a host, all 30 caught up once publishing
had ended, with one hash. A lone replay of 335 MB took 8.2 to 9.1 s (8.4 to 9.0 in the last version) against 8.0 to 8.6 before, and with no cap 2.9 to 5.2 s
against 2.7 to 6.1. Readers on the node's own host use no link, and are left as they were: `bench/fan-out replay -- --via udp` read
747 MB/s against 656, one run each.

**Choice.** A subscriber *trails* if it needs bytes that have left memory or are over 100 to 200 ms old. All that do queue
(`Stragglers`) for one rate (`Allowance`), which grows while the quickest answer of a 10 ms round is prompt, and is cut when even that one is late,
or a sixteenth is lost.

| not chosen | why, by reasoning and not by trial |
|---|---|
| one window of bytes in flight | A dead reader holds its part until some timeout. Nobody can hold part of a rate. |
| pacing only what comes from the archive | *Direct* fills the link from memory. |
| a relay that replays for its host | It does nothing for *direct*, or for readers at different places. It is still the only way for a big lapped crowd to catch up under load. |

**What failed on the way.**

| version | seen | change |
|---|---|---|
| Repairs were paid for. | A node sent nothing new for the rest of the run: the 86 MB that its crowd had lost while live were a debt of minutes. | Repairs are only a sign of loss. |
| Growth sped up with each good round. | With a short queue, 22% of the bytes were repairs: one excess drew five cuts, and then the next excess. | Growth is slow near the rate last refused, and only what was sent after a cut can cause another. |
| Any round over 2 ms late was a cut. | A lone replay on one host fell to 1.4 MB/s, from 33. The likely cause is that host's jitter. | A cut needs four late answers, and 64 KiB sent within the delay. It had cost the publishers less: 11 and 21 ms. |
| Growth ignored a queue that was still tolerable. | At the start it overran a queue of 12 ms, in `CrowdTest`. | The last version grows more slowly as a queue shows. |

`CrowdTest` and `AllowanceTest` hold it.

**What is left.** The publishers' p99 is still two to four times its usual value on such a link. Relays are not paced, as
hundreds wait for each. A crowd that wants more than the link can spare falls further behind for as long as the load lasts.
One prompt reader hides the queue of a link that only the others share. And it yielded to queues that others made:
[a-crowded-follower.md](a-crowded-follower.md).

**Readers on bad links of their own** were at first taken for a full queue at the node. An independent check showed that two
of them starve a healthy reader: in the simulated world it had 12,276 of 30,000 messages after 60 s, and beside eight 3,210,
where it had needed 5.6 and 8.3 s before the allowance. Now the losses of a reader that keeps losing are ignored while some other
reader loses nothing: 6.3 and 7.3 s. `CrowdTest` holds that.

**Distant readers** were kept behind on empty links in two ways, which `FarReaderTest` shows. A crowd's window of 64 KiB held
for those that were already paced: 1,535 of 4,000 messages behind at 100 ms. And one answer from a near reader made 40 ms of
distance count as a queue for the next 2 to 4 s: 37,410 behind. Now a round trip of 5 ms or more that has outlasted 2 s of cuts
is the reader's `Distance`. Making a cut wait for the distant reader's answer changed nothing, and was dropped. What is left: a near reader that
overflows a 2 MB/s link of its own in bursts still halves the rate about once a second, and one 40 ms away then only held its place
in a stream of 8 MB/s. All this is from the simulated world, and none of it was run on separate machines.

## A relay that stood still

In the next run with 2,000 subscribers one host's relay stopped for over 5 s, and its subscribers took that for the end.
Two sources had logged it as asking for too many repairs. Its window is 4 MiB, it may have 2 MiB repaired at once, and it
earned more only by taking *new* bytes, which a full window forbids. Its first gap then waited behind all the others, at
256 KiB/s. That is read from the logs and the code; the run was not repeated to the letter. Now the lowest gap goes
first (`OutflowTest`), and a reader earns a byte of repair for each byte that it gets on, which no test holds yet. In the two runs
since, a relay was throttled once in each, and none stood still.
