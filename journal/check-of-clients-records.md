# An independent check of clients' records, on file format 2

The checker wrote none of the changes since 6fb37ca6. It recorded what real clients sent and got back while nodes failed under load, and held the
records to the promises. All runs shared one host of 32 cores with other work, mostly at load averages of 120 to 210. So they say little about speed.

No record shows a message that was lost, moved or doubled, apart from accepted losses. One bug was found and mended: a shut-out could go unreported.

## What is promised

[The kit's table](../verification/audit/README.md#what-is-promised-and-what-checks-it) lists the eight promises, which include the five of the requirements, with a rule for each.
No change had outdated any of those rules. The documents have since added these promises:

| promise | checked here by |
|---|---|
| A twin that differs is shut out for good, is told so, and is logged. The other carries on, and a new one can join. | three new rules, in `differing-twins` |
| An accepted loss ends every publisher, and is never called a conflict. A new publisher goes on from the last surviving number. | two new rules, in `publishers-after-a-loss` |
| Copies of folders do not pass for current disks. | `restored-copy`, and the case `known-1.2-old-copies-fork` |
| A drill changes nothing of the real cluster's. | the cases `drill-condemns-production` and `clone-shares-store` |
| The migration survives a crash, and an earlier release refuses format 2. | the cases `upgrade-deletes-ballot` and `downgrade-reuses-positions`, against 8b953cb |
| Locales, leaked connections, an unread stderr, unsorted or locked buckets and an early Debug packet do no harm. Alerts fire at a first scrape. | seven cases, which all held at 23a175aa |
| `expire`, expiry by the log's clock, keyed hashes, stream IDs, lists of stores, `claim-store`, `leave-store`, uncertain timestamps, `TIMED` and `OPEN_AGAIN` | not checked here |

Each new rule fails on doctored copies of both a made-up record and a real one. All five also fail on a real cluster of 6fb37ca6.

## The records

| run | commit | result |
|---|---|---|
| `verification/audit/run`, all 27 scenarios, in three runs | 23a175aa | All 67 rules held, over more than 1.25 million acknowledgments and 8.5 million deliveries. |
| 400 gateways offering 200,000 messages a second, with kills, pauses and wipes: three nodes, five nodes, random faults, and a cold tier | 23a175aa | 29.3 million messages and 165 million deliveries broke no rule. That checker caught 16 forgeries of 16. |
| The same at 50,000 a second, on three nodes | 3e8e0bc5 | 1.9 million messages broke no rule. |
| Seven scenarios of the kit, beside that | 3e8e0bc5 | 21 rules held, and **three failed**: see below. |
| The last two runs again, after the fix below | 3865f327 | `differing-twins` and the 400 gateways kept every rule. **The two failures of timing came again.** |

The host did not carry 200,000 a second: messages waited up to 47 s from when they were due. Run side by side with no fault, 980f7bed had waits of
19 s and 6fb37ca6 of 24 s. So the host is the cause, and the peak rate remains unchecked.

### A shut-out went unreported

In `differing-twins`, the leader was killed just as two twins conflicted. The twin was shut out and told so, but no node's log named it.
Only the leader that had written the record logged and counted it, so no alert would have fired either.

Letting the next leader report what it commits would not be enough: a leader can also die after the commit, with the line still queued and the counter unscraped.
So every node in good standing now reports a shut-out when it learns of the commit, and the record carries the number that differed. Nothing is added to a message's path.
The price is one alert for each node, and a late one from a node that was down at the time.
`TwinConflictTest.survivorsCountAShutOutWheneverItsLeaderDies` failed at all seven moments without the fix. `ExamplesIT` now demands a count of one on each node, not one in all.
The checker wrote this fix, and nobody else has checked it yet.

### Two failures of timing

- In `crashes` and `bad-disks`, 2,208 messages waited for over 5 s. Every one had been given to a `pub` that was still starting, and had yet to give its first answer.
  That took up to 17 s, at a load average of about 200. In a running `pub`, the longest wait was 0.56 s.
- `crashes` ended early, as a hand-over failed. The successor logged that it was held up for 150 ms, with an election timeout of 100 ms, and it was voted out.

Both point to the host, but **they stay open** until the check has run on a quiet one. They came again at 3865f327, with a hold-up of 121 ms, and had not shown at 23a175aa.
Each time the successor had been restarted about 10 s before. At a load average of about 70, five such hand-overs of five succeeded, with no hold-up.
At 3865f327 the slow starts were in `crashes` and `partitions`. No limit was changed.

## The 168 cases of earlier bugs

At 23a175aa, 159 held as they were written. `known-1.3-witness-on-disk` and `unknown-never-resent` gave no verdict, as at 6fb37ca6.
None of the other seven is a regression, and a ported copy of each holds. One more held only in a weakened form, and was ported too.

| case | why it no longer held | the ported copy |
|---|---|---|
| `known-3.9-replay-delivers-uncommitted` | It reads the header of wire version 6. | reads the epoch 8 bytes later |
| `known-3.9-replay-after-format` | It held, but for the same reason replayed one heartbeat of nine. | replays all nine |
| `verify-rejects-first-release-ballot`, `upgrade-deletes-ballot` | They forge a ballot of format 1 from today's file. | has 8b953cb write the folder |
| `lost-history-object` | The object is now `histories/ID`. | removes that object |
| `past-the-end-never-refused` | `init` no longer lists the setting `delay`. | appends the setting |
| `live-start-is-old` | SoupBinTCP's number 0 now means the newest message. | leaves the number blank |
| `fenced-by-nobody-after-loss` | A loss now ends every publisher. | demands a refusal that names the loss, and no newer publisher |

The 56 cases about storage, the archive and the core were run again at 3e8e0bc5, which has the keyed hashes. With the ported copies, all held.

## Four items that were never traced

| item | attempt | result |
|---|---|---|
| A founding did not come up in 30 s | Foundings on two cores, beside busy loops, with the logs kept | **The symptom was reproduced.** With 6 loops, seven foundings took 17 to 22 s. With more, two of three missed the limit. Their logs show nodes that took over 30 s to open their storage, and had not reached an election. |
| 155 outcomes came up to 0.32 s late | A `Gateway` published while a majority was paused three times for 6.5 s. A sleeping thread beside it measured its stalls. | **The symptom was reproduced.** With stalls of up to 50 ms, none of 464,000 outcomes was over 22 ms late. Beside 60 busy loops on two cores, with stalls of 527 ms, 8,849 of 21,580 were over 100 ms late, and the worst by 2.9 s. Each message had its outcome. |
| An election amid rubbish datagrams | 307,060 random or bit-flipped datagrams to a loaded cluster with a timeout of 30 ms, in eight spells of 4 s, between eight quiet ones | Not reproduced. There was no election in any spell, and the record kept every rule. |
| A full follower stood still for 19 s | A wiped follower was started 12 times on a file system with 14 to 28 MiB free, under load and with a cold tier. Then room was made, and in half the trials the leader was killed. | Not reproduced. All nodes were level within 7.4 s. The attempt is weak: only once was the follower far behind when room was made. [hang-141](bugs/hang-141-a-fresh-copy-stopped-short.md) remains a candidate. |

A starved host is enough to explain the first two. That does not prove that it caused the original sightings.
