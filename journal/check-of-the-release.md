# An independent check of the release, of old bugs' cases, and of changed tests

**Problem.** Nobody had used the tarball without knowing the code. A hundred cases of earlier bugs had not run since 6fb37ca6, and several tests had shrunk with no second reader.

## The release, as an outsider

The README's commands for users worked from a fresh clone of 35d6b7eb. A script then started a cluster from the tarball, and drew a flooding gateway of four, a slow reader of three and a slow disk of three in secret.
The runbook's four commands took 11 s, and named all three rightly. The first attempt showed no slow disk, because a preloaded library had not slowed it; `strace` then delayed its syncs by 15 ms.

| what misled | change |
|---|---|
| `key add --role admin` said only that the key "may read all messages". | It names all that a key allows. |
| `top` showed a slow reader "over UDP" at node 2, while `readers` showed it on node 0's shared memory. | Both were right, as it replayed node 2's archive. The legend says so. |
| `ops/check-monitoring` crashed, because a release injects no loss. | It asks for loss only in a checkout. |

Grafana was not available for this check, so nobody has yet seen the dashboard drawn.

The jars of zstd-jni and QuickFIX/J, and their source jars, hold no licence file. The notices were therefore compared with older versions of the projects' own files. Their conditions and disclaimers agree, apart from years, names and a contact address.
Twenty of QuickFIX/J's sources name quickfixj.org as their holder, which the notice now does too.

## Old cases

Of 100 cases of bugs up to 9013643, 92 held unchanged. Of 14 about hosts and stores, 12 did. One failure is the product's: [slow-13](bugs/slow-13-stalled-syncs-starve-replays.md). These are the others:

| the case | why it failed | what was checked in its place |
|---|---|---|
| A SoupBinTCP login for the next message gets no old one. | The number 0 now means the newest message. | Of 200 logins at a starting relay, all blank ones started at the next message. In 200 more, all zeros started at the newest. |
| A full leader starves no reader of a follower. | `sub --client` now filters at the source, so little was sent. | Without the filter, the reader got the whole stream. |
| A gateway that lost nothing goes on after an accepted loss. | Such a loss now ends every publisher. | It was told of the loss, and went on with the next number once it had opened again. |
| An unknown order is sent again. | The order is now refused with no number, and the case waited for that number. | The refused order is nowhere in the stream. |
| An unsorted bucket loses no young object. | Pieces of the unfinished segment were deleted. | Each went only after its segment's index was stored. |
| A start past the end is refused. | The cluster file no longer lists `delay`. | The same, with the setting added. |
| `verify` reads the first release's ballot. | The case makes that from a ballot of format 1. | `ReleasedClustersIT` verifies that release's real folders. |
| A datagram from before a `format` delivers nothing. | It read the epoch at its old offset, and the header is now 8 bytes longer. | The same, at the new offset, after stepping down to an epoch that was overheard. |

### Does expiry keep up?

One case found that expiry deletes 3.0 segments a second at 50 ms a request, where the peak makes 4. It divides the 12 segments that were due by a round's whole time, most of which passes before the first deletion. So it does not measure what expiry can sustain.
Its replacement pauses the nodes until 18 are due, and found 8.3 a second. That is less strict, as it times one burst, and no round that must also date new segments.
A third case let 170 segments come of age at 4.5 a second. Deletions were up to 12 s late in its first half, and 10 s in its second, so expiry kept up. No uploads ran meanwhile.

## Changed tests

| test | as strict? |
|---|---|
| `ClockGraceTest`, now `ExpiryClockTest` | Mostly stricter, as it bounds expiry on both sides. Three scenarios had gone, and are back: two restores whose empty nodes hear each other first, and a folder that cannot be listed. |
| `AgreementTest`, `SlotsTest`, `OutflowTest` | Yes. They were [renamed](layout.md), and keep every assertion. |
| `SealTest`, now `PacketMacTest` | Yes, for another algorithm. It has no published vectors, so it uses two other implementations. |
| `IdentityTest` | Yes, in `MigrationTest`, `TwoSlotFileTest` and `ReleasedClustersIT`. |
| `RunQueueTest` | It went with its class. `StarvationDetectorTest` covers the successor. |
| `TornSectorTest`, `KnownIssue` | Stricter. |
| `DiskEvidenceTest` | Yes. Its two expected failures are in `UnseenRollbackTest`, and `CopiedFolderTest` has what can be detected of them. |
| `Plan`, `Fabric`, `Nemesis`, `Tools` | Yes. The ranges and chances are the same. |
| `Strikes` | Yes, on average. A hold now takes each worker with a chance of 15%, where it took exactly one, so about one in five holds nobody. |
| `ForwardingTest`'s burst | No. [`ForwardingSavingTest`](forwarding-relays.md) now covers steady traffic. |
| The rule of one kind of buffer | No. Under Maven it saw neither `cli` nor the adapters. It is now `OneKindOfBufferTest`, in `cli`. |

The first version of `ForwardingSavingTest` counted a window in mid-run, and failed on one seed because a backlog drained into that window. It now counts the whole run.
A later check took the relay's wait between sweeps out, and the test still passed: the saving fell from 6.9 to 2.8 times with lanes that have time, and from 6.3 to 4.8 with busy ones, against limits of 2 and 4. Both limits are now 5.

## A second check, of the last changes

Another independent check read what had changed since, and tried it in the simulator only. It found [two ways to forge a restore](unsigned-restores.md), and [an audit that had been eased](peak-audit.md#runs-at-the-peak). These attempts found nothing:

| attempt | result |
|---|---|
| A crowd of 21 readers loses up to a fifth of its datagrams, which could pass for a dead node. | The leader served at most 1% of their bytes. It is now in `DeadSourceTest`. |
| A subscriber stops for 3 s while it leaves a dead node. | It was told before its first old message at each of ten moments. It is now in `DeadSourceTest`. |
| The simulator was changed to use the pool of spare files and the writer's wait, before both were taken out. | 600 seeds broke no promise, with 1,908 files put into pools. |

Two changes to the simulator are as strict as before. One ends a reader whose only node has been removed, and the other restarts a node whose disk failed in the last 50 ms of the faults.

## Sixty thousand new seeds

The sweeps ran while the last changes landed, each on that hour's build. Six seeds failed, and none lost, moved or doubled a message.

| build | seeds | failed | cause | outcome |
|---|--:|---|---|---|
| 35d6b7eb | 12,000 | 810006045 | The simulator waited for a reader whose only source had been removed. | The simulator is mended. |
| 044e3155 | 10,000 | 810028272 | [A marker that was cut off](commit-times-in-the-log.md#a-marker-that-is-cut-off) made a stale message look fresh. | Mended. |
| c2dc8d94 | 10,000 | 810049653 | Uploads paused while their lease was vacant, though the disks were full. | Mended. |
| 0761128c | 4,000 | 810061129 | The simulator did not restart a node that its last fault had stopped. | The simulator is mended. |
| cee36e9f | 14,000 | 810109774 | A new standby had copied 4.6 of 5.4 MB when the check's 5 s ran out. | **Left failing.** |
| d4d9f193 | 10,000 | 810205816 | Publishers were told that the cluster had been formatted again, though it had not. | Mended. |

That standby copied steadily, at a third and then a half of the 2.3 MB/s that the seed allows for replays. We infer that it shared them with two readers. The check's limit is unchanged.

**A founding that is never committed.** The first leader draws the stream's ID. In the last seed it died before its first commit, and the next leader drew another.
Connections had taken the first ID from the answer `BEGUN`, which waits for no commit, and so they ended their publishers. They now take it from the first answer to a request.
Holding the leader's announcement until its first commit would also have worked, but would lengthen every fail-over. `StreamIdTest` scripts the case.
An independent reader then found that the fix let an idle connection hang after a real formatting, as it ignored the new stream's lower epoch. Another ID with a lower epoch now ends its publishers, as before.
