# Power cuts while the stream expires

**Question, written before the runs.** Release 0.3.0 writes orders to expire, size limits and the stream's start [as records of the log](expiry-in-the-log.md), and its disk writer has changed since [the last power cuts](power-cuts.md).
When one, two or all nodes lose power while segments expire, is an acknowledged message lost, does more go than was ordered, or does an expired message come back?
Killing processes on one machine cannot tell, because the page cache survives them. Three machines for nodes, and one for the clients and their records, are the fewest that can.

**Answer.** No. An independent check of fed69beb5 found nothing lost, moved, doubled or reordered in 1.6 million acknowledgments, through 29 cuts. No replay lacked more than had expired, or began before an order that had been confirmed.
Three rules about time failed, and [one of those is not explained](#rules-that-failed).

## Method

The nodes' machines had two cores and ext4, and the clients' had six. A cut ended a machine's programs and dropped what it had not synced, and its nodes then started with empty shared memory.
In nine minutes, 13 cuts hit all three machines, 8 hit two, and 8 hit one. The two were always nodes 0 and 1.

Two clusters ran side by side. One wrote directly, with `spin = "100us"`. For the other a seccomp filter refused `O_DIRECT`, as these cuts keep finished direct writes. The open files' flags confirmed each way.
Both had segments of 1 MiB and `expire_by_size` at 48 MiB, so a segment expired about once a second. For 60 s of every 130, `kestrel expire` also ran in a loop, for all that was 30 s old.

The audit's recorder gave the load, as in [By hand](../verification/audit/README.md#by-hand). Its rules take the longest closing replay for the stream, which here is only the last minute. So the subscriber that had read from the start stood in for the expired part.
Meanwhile each node in turn was replayed from its start. Every replay had to be an exact slice of the stream, and to begin after each confirmed order. One that finished had to begin no later than an order or the size limit allowed.

| | direct | buffered |
|---|--:|--:|
| acknowledgments, each in place | 810,592 | 816,742 |
| retries, each called a duplicate | 7,114 | 4,143 |
| orders to expire, and those that were confirmed and deleted something | 26, 20 | 25, 17 |
| replays, and those that finished | 39, 17 | 44, 11 |
| replays that broke a rule | 0 | 0 |
| messages that were also in some replay | 78% | 55% |
| the longest wait for service, after a majority's nodes were started | 8.6 s | 8.8 s |

`verify` passed on both clusters, and on each stopped folder. No node stopped by itself.

**The method has teeth.** A third cluster wrote buffered, and its filter made `fdatasync` do nothing. Its first cut lost all 37,860 messages, and the check failed.

## Rules that failed

No limit was changed, and nothing was run again.

| rule | what happened | why |
|---|---|---|
| While a minority fails, every message is sequenced within 5 s | In each cluster about 1,900 messages waited for up to 10 s. | All were given to a `pub` in its first 4 s, before any cut, while 22 JVMs started together on six cores. |
| One outcome within the timeout and 3 s | About 3,400 messages in each had theirs up to 13.6 s after they were written to the input of a `pub` with a timeout of 5 s. | Each such `pub` had been started at about the time of an outage. It reads only 8 KiB until its first outcome, and a line's timeout begins when it is read. That makes two timeouts, and the JVM took 3 s. 0.2.0 does the same. |
| Every subscriber reaches the end | One of six, which was pinned to node 0, was told that its place had expired, and exited. | Its node had been cut three times in 45 s, and the size limit kept about a minute. It had gained less than that node's time in good standing should allow. That did not recur on one machine, where a pinned reader that was 6 s behind was level within 1.8 s of its node's return, four times of four. We suspect the crowded machines, and did not show it. |

## What was wrong with the method

- Most replays began at the oldest segment while one expired each second, and were overtaken. So the rest of the messages are vouched for only by the subscribers, and by the gateways' unbroken numbers. A replay should start a few seconds before the last cut.
- The clients' machine was too small for its JVMs' starts, and the pinned reader's record was not kept.

There was no cold tier, the rate was about 1,500 messages a second, and the kernel did not reboot. [The earlier limits](power-cuts.md#what-such-a-cut-cannot-show) stand.

## After the last fixes

**Question, written before the run.** A busy log now gets its files [from two threads](slow-new-files.md), which rename each into place. The run above never reached the 40 MiB a second at which that begins.
Does a cut while files are made so lose anything, or keep a node from starting? And does the result above hold for the last build, with replays that cover each cut?

**Answer.** In edc19002c nothing was lost, moved, doubled or reordered, and every node started. The nodes' machines now had four cores, and the clients' eight. In three minutes, 5 cuts hit all three, 6 hit two, and 4 hit one.

| | busy | expiring |
|---|---|---|
| setting | direct writes, segments of 16 MiB, no expiry; one more gateway sent 60 MB a second, whose 98,770 messages were all sequenced but not recorded | buffered, as above; 11 orders deleted something |
| acknowledgments, each in place | 384,027 | 398,846 |
| replays | each node, of all that was recorded | 19, none of which broke a rule; 77% of the messages were in one |
| rules that held | 10 of 12 | all 12, the three that had failed among them |
| the longest wait for service | 4.8 s | 3.8 s |

Both threads made files on every node. Of the busy cluster's starts, ten found `spare.partial` left over, four found `spare.second`, and one mended a torn last block from its copy. `verify` passed on all 6.3 GB.
These machines save every new name at any sync, so a missing sync of the folder would probably not have shown.

The two failures were the first two rules above. `pub` again took two timeouts. And 102 messages timed out when node 1 was cut while node 0 was still 500 MB behind, so only one node was in good standing. We had marked that as the fault of a minority, which it was not.
Node 0 copied only 25 to 40 MB a second there, which we did not trace.
