# The busiest gateway: an unfinished trace

**The problem.** slow-14, from the publishers' side: in `peak-defaults` the busiest gateway waits for over 5 s. Does its credit, its window or its own thread hold it back while the cluster has time to spare?
**That is not answered, and nothing was changed.** It takes a traced run on 32 quiet cores, and there was none.

## A record at the full rate

900b635e2 kept 26 of 28 rules, at 1.65M a second. A build of the project ran beside its first 30 s, so the host was not quiet.

| seconds | sequenced of those due, M a second | longest wait, s | from acceptance to outcome, at most, s |
|---|--:|--:|--:|
| 4 to 8, before any fault | 0.8 to 1.0 | 4.6 to 5.6 | 0.4 to 2.9 |
| 22 to 27 | all | 3.7, falling to 1.7 | 0.3 to 0.9 |
| 61 to 64, with a wiped node copying | all | 1.9, falling to 1.4 | 0.4 to 0.7 |

No accepted message timed out. Every failure was a backlog that its gateway gave up unsent, 59 times. So the waits lie in front of the library, and a backlog of the busiest gateway shrank by only 0.2 to 0.5 s in each second.

## A traced run on 10 cores

The rate was scaled to 620,000, and the build had [the new timers](asking-a-slow-node.md). It took 364,000 a second. The leader's sequencer and lanes ran for a tenth to two fifths of the time, and waited for a core for the rest.
So the audit does not scale down: 400 sockets, the compilers and some twenty programs cost the same at any rate. That run shows an overload, and not a gateway that is held back needlessly.

It left two leads, and neither is tested:

- **A narrow window can keep itself narrow.** A lane lends a wide one from 6.5 MB a second, and 256 KiB carry that only in a round trip of 40 ms. The busiest gateway's round trip was 0.1 s to several. Its window was often full, and it had a wide one only in the last 25 s.
- **Credit is earned over the leader's own estimate of a round trip,** which leaves out the wait in a lane's socket. It was 16 to 100 KiB for seconds on end. But the sequencer was then mostly behind, so more might only have queued.

The next trace should log the share of the time for which the sequencer has a backlog, beside that gateway's credit, window, round trip and thread.
