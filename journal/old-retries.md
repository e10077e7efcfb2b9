# Old retries must not starve their connection

**Problem.** `./kestrel chaos --seconds 60 --seed 7300 --rate 30000` on a starved host left one publisher with nothing but
time-outs for 20 s. A quarter of its retries are so old that the leader must look in its archive, about 75 a second. It
repeats on an idle machine under `taskset -c 0-1`.

**Wrong guess.** That the look-ups were shared unfairly. They were, and a queue ended that, but the run still failed.

**Cause.** Two things, both in the client. Answers come in order, so a retry that is being looked up holds up all behind
it. Once look-ups arrive faster than the disk serves them, a connection's backlog is older than its timeout, and it spends
every look-up on a retry that it has already reported as unknown: it never catches up. And while it waited, it sent its
whole window again every 2 ms, all of which the leader ignored; that took the processor from the look-ups.

| option | |
|---|---|
| Cheaper look-ups | Not built. It moves the rate at which this happens, and does nothing while a cold tier is down. |
| Answers out of order | Not built. The outbox, the lanes' held answers and the listener's contract all rest on the order. |
| Pass over a retry that has timed out, if its number is known to be in the stream; send nothing behind a retry that is being looked up | **Chosen.** Such a retry can change nothing and nobody waits for it, so load is shed exactly where it is useless. No change to the wire or the server. |

| on 2 cores | longest wait for service | |
|---|---|---|
| before | over 20 s | promise 5 broken |
| after, two runs | 5.4 s, 6.1 s | none broken |

It also bounds the wait behind a retry whose first copy is in a cold tier that is down, which before lasted as long as
the outage. A twin that lags does not know that its numbers are in the stream, so at first it still waited for as long as
the look-up took. Now `AGAIN` carries the client's last number, and like every answer leaves only once that is committed.
The refusal alone would prove as much for the one number, but a backlog would then cost a round trip for each.
`OldRetryTest` holds all three rules.

**Missed at first.** The plain client keeps its own deadlines and gave its connection none, so none of this reached it:
one retry that could not be looked up stopped all its gateways for good. Its connection now times out too (`ArchiveIT`).
