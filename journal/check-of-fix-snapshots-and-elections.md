# An independent check of the FIX gateway, snapshots, the lists and three late fixes

The checker had written none of this code. It read the code against the documents, and ran it. All times are from one shared host that was very busy, so they are rough.

## What was broken

Each row has a test that failed before its fix.

| what a user saw | cause | fix | test |
|---|---|---|---|
| A burst of FIX orders dropped the session, which cancelled its orders. | MINA 2.1.12 keeps a buffer that it has finished with, and decodes those messages again. | MINA 2.1.13 | `FixGatewayIT.orderThatArrivesInSeveralReads...` |
| After a restart, an old order's cancellation was never reported, and its ClOrdID was taken again. | The gateway's only memory was the streams, and that part had expired. | `StreamCopy` | `restartAfterAnOrdersHistoryHasExpired...` |
| The gateway started although reports had expired while it was down. | It read from whatever was left. | It refuses, and says why. | `gatewayRefusesToStart...` |
| One message of another program under a session's client ID stopped the gateway at every start, with no reason given. | Every note was taken to be the gateway's own. | Such notes are passed over. | `anotherProgramsNotes...` |
| A fresh host called three sound snapshots damaged, and started with none. | Another copy pruned them during the fetch. | Each attempt lists the store again. | `SnapshotMirrorTest` |
| No alert came for an upload that hung. | The age alert looked only at the folder. | It also looks at the last upload. | `ServiceIT.uploadThatHangs...` |
| `readers` showed a relay that was stopped in order as silent and behind for five minutes. | The relay never left its source. | It does now. | `ClientsAndReadersIT.relayThatWasStopped...` |
| Two dead neighbours stopped a socket's sends to live hosts. | [Datagrams that await ARP](real-hosts.md#datagrams-that-await-arp) | `SilentHostLimiter` | `DeadNeighbourTest` |

The first was found only because a timing run logged "MsgSeqNum too low". The test under load had missed it, as it kills the gateway anyway, and FIX recovers from each disconnection.
With QuickFIX/J alone and bursts of 200, that error came 52 times in 60 bursts with MINA 2.1.12, and never in 195 with 2.1.4 or in 206 with 2.1.13.

## The gateway's speed

| input | before | after |
|---|---|---|
| a start of two sessions after 2 GB of other clients' orders, alternated three times | 5.9, 7.1 and 6.3 s | 1.6, 2.1 and 2.1 s |
| 1, 100 and 1,000 rejected orders in one session, until the last report | not changed | 25 ms, 1.1 s and 7.4 s |

The start was the worst gap, as it grew with the whole stream: each session scanned all of it, at about 1 GB/s. Now it grows only with the session's own messages.
We considered resuming from the oldest open order, which forgets ClOrdIDs and still depends on retention; and a snapshot of the gateway's state, which needs a format for each part of it. One copy of the inputs serves both streams.
A session still does only about 135 orders a second on that disk. Each costs a commit and five syncs, of which QuickFIX/J's store makes four. A store with group commit would mend that, and was not built for an example.

`FixGatewayIT` is slow because each test starts about twenty JVMs, mostly one after another: 10 to 18 s for the clusters, 4 to 6 s for the keys, 4 s for the programs and 2 to 3 s for the logons.
The two sites are now set up at once, which brought the first two parts to between 7.5 and 11.5 s together.

## Where the check was wrong, and not the system

- **Seed 6300446** (at bd0017d8's parent, with `-Dsim.memberChanges=1`). A slow voter kept more than the node to which the reader was tied. It was no standby, as those do not count for expiry. docs/archive.md promises the error "missing" for that.
  The checker now allows it, but only for a tied reader, with no cold tier, while a running voter keeps more, and at a place that nodes may let go. The seed then passes.
- **Seed 6410044.** The simulator's `seal` asked only the founders, which had all been removed. The verb learns the members first, and now the simulator does.
- **Cold expiry seemed to delete only 1 to 2 segments a second** at 50 ms a request. A log of the requests showed two faults in that measurement. It counted up to 4 s of the store's scrub as expiry's lead-in,
  and expiry then kept level with segments that fell due only as fast as they had been written. With the nodes paused until all were due, 18 went at 6.6, 6.9 and 7.2 a second, counted from the waking.
  One further such run did not reach 18 deletions in a minute. It kept no logs, and is not traced.
  Expiry did search twice in each round, so `SegmentAges` now remembers 32 probes. That cut its own lead-in from 2.2 to 1.4 s in one pair of runs. It gains nothing for a backlog, which went at 8.0 a second without it.

## What held

- **A gap's bound.** By reading, an age can be too low only if a voter's clock hid a pause, which is a stated assumption. With no upper bound, or after a leap, the gap is still of unknown length.
- **A standby's yielding vote.** By reading, it loses nothing. It counts toward no majority, also if the standby was vouched for. A later leader's commits need a majority of the old list, and every credible majority
  of the new list has one of those, which refuses. The loss of all those disks is beyond the promise with or without a standby. Of 400 new seeds that all change members, only 6410044 failed.
- **The simulator's operator keeps a removed node until it is told of the removal.** That asks less than before, and exactly what docs/members.md promises. The old rule acted on a commit that nobody could know of.
  The scripted tests cover both causes, and unlike seeds they do not move with timing. The standby's case is scripted only for `Election`, not for whole nodes.
- **`clients` and `readers`** answered rightly from a key rotation's start until all keys were renewed, with old and new admin and relay keys; with 200 descriptors for a node and 20 for the verb; and beside repeated floods of 300,000 retries, with no election.
  By reading, they share no lock with a message's path; their effect on latency was not measured. Retries are not counted, so `clients` does not name a gateway that floods only with those.
- **The gateway** came through a store that took half a report, torn copies, and an outage of seven heartbeats. A real power loss was not tried. We guessed that an outage would block QuickFIX/J's timer and so drop idle sessions too.
  The test showed that they stay, so the fix that we had written was left out. Separators in a user's text are URL-encoded.
