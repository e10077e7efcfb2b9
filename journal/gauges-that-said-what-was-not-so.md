# Gauges that said what was not so

Independent checks of 6fb37ca6 found four. The tests named here fail without their fixes.

## Slow readers were not counted

`kestrel_subscribers_behind` stayed 0 for 16 s after a subscriber had been told that it fell behind. It counted only readers whose next bytes had left memory, and none in shared memory.

| option | why, or why not |
|---|---|
| The age of what has been sent | A reader buffers 1 MiB, which on a slow stream is minutes |
| The reader sends its own verdict | A stopped reader sends none |
| **The reader says how far it has handled the stream, and the feed judges** | 9 bytes in a `Demand`. It sees a stopped reader until its session ends |
| Readers of shared memory write their position there | They may only read it, and a writable page would let one harm others |
| Each keeps a UDP session | 2,000 sockets and sessions, for readers that are well |
| **Each opens one only while it is behind** | It is counted a few polls late, and not while it does not poll at all |

A slow handler could spend longer in one poll than a session lasts, so a poll now begins no further batch after 1 s. Nodes that catch up are no longer counted as behind. Test: `BehindGaugeTest`.

## A log that nobody read froze a node

The core logs each change of role, and blocked on a full pipe. A node that failed would also have blocked before it halted. A logging library's asynchronous appender
would cover only the logger, so stderr itself now goes through a bounded queue that drops lines and says how many. A process that ends waits 0.5 s at most for its log, after stopping its
workers. Test: `StuckNodeIT.nodeWhoseLogIsNotReadVotesCommitsAndStops`.

## A frozen node was ready

`/ready` and `kestrel_role` repeated the core's last word, however old. Letting that word expire would cover only the core, and a hung disk writer or feed misleads as much.
So each worker numbers its cycles, at the cost of two plain stores, and a watchdog looks four times a second. Reading the clock in each cycle would have cost 29 ns.
`status` needed no change: the core answers it, so it calls such a node unreachable. Test: `StuckNodeIT.nodeWhoseDiskHangsIsNotReadyUntilTheDiskReturns`; `CrewTest` has a frozen core.

## Alerts missed a first scrape

`increase()` does not see a series' first value. A rule for a new series mends that, but still misses a process that restarts and at once counts what its predecessor had. So the rules also use
`kestrel_uptime_seconds`. The rule that pages for lack of room uses only the uptime, or a gap in scraping would page for an old count. Test: `ops/alerts-test.yml`.

## On real processes

Two subscribers read 500 lines a second of a stream of 2,000, one over UDP and one through shared memory. The gauge was 1 after about 2 s and 2 after about 7 s. It stayed so for the remaining 23 s, and was 0 once they had caught up.
