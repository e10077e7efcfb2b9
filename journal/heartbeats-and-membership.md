# Heartbeats, the thin link, and who counts a majority

Three changes to the leader and the follower are recorded here. Only the first changes behaviour on purpose.

## slow-7: wire version 7 cost 2% of a thin link

`FairShareTest` fills a leader's link of 4 MiB/s, and demands that payloads get over 75% of it. With wire version 7 they no longer did.
For a while the test was split into a known issue at 75% and an ordinary test at 72%. That eased a limit, which the project does not allow.

**The cause.** The first guess was the longer heartbeats and reports. A tap on the simulated link counted what leaves the leader, with
Ethernet, IP and UDP headers, over the test's four seconds on seed 1:

| datagrams | a second | bytes at 6fb37ca6 | bytes in version 7 | cost of the growth, of the link |
|---|---|---|---|---|
| `Replicate` with data | 3,700 | | 8 more | 0.7% |
| answers to gateways | 1,700 | 116 | 124 | 0.3% |
| `Replicate` without data | 1,300 | 106 | 114 | 0.25% |
| `Heartbeat` | 391 | 224 | 303 | 0.75% |
| greetings, queries and accounts | 64 | | 32 to 176 more | 0.15% |

So the guess was mostly wrong. Reports go the other way and cost nothing here, and heartbeats are a third of the loss. Most of it is the
header's 8 new bytes, for the version range and for encryption. The count also showed an old waste: the datagrams without data took 3.4% of
the link. Each told of a commit, as no data had left within 30 µs to carry it. On a full link the data leaves in bursts, so that wait nearly always ran out.

**The options,** each by itself. The share is the payloads', of the link.

| build | seeds | mean share | range | over 75% | mean commit |
|---|---|---|---|---|---|
| 6fb37ca6 | 16 | 76.1% | 74.99 to 76.9 | 15 | |
| version 7, before | 16 | 74.1% | 73.5 to 74.8 | 0 | 6.1 ms |
| a heartbeat 48 bytes shorter | 16 | 74.5% | 72.5 to 76.7 | 4 | 6.2 ms |
| on a full link, a commit waits 0.25 ms for data | 4 | 73.7% | 72.6 to 74.8 | 0 | |
| the same, 0.5 ms | 4 | 74.6% | 74.6 to 74.8 | 0 | |
| the same, 1 ms | 4 | 75.8% | 75.3 to 76.6 | 4 | |
| the same, 2 ms | 16 | 77.0% | 76.7 to 77.7 | 16 | 5.7 ms |
| **the shorter heartbeat and 2 ms (chosen)** | 16 | **77.3%** | 76.6 to 77.7 | 16 | 5.8 ms |

The heartbeat had admission numbers for eight members, and now has one for each member. Two fields of the lease were only ever added up, and are now one.
With the wait of 2 ms, datagrams without data take 0.03% of the link. A link that is not full keeps its 30 µs.

**The price** is that, on a full link, a follower may hear of a commit up to 2 ms later. That does not show in the mean. The quicker follower's
commit position trailed the leader's by 4.2 to 5.9 ms before, by seed, and by 4.0 to 6.4 ms afterwards.

The same measurement found something that was not traced: on a few seeds the other follower trails far more. It did so on one seed of 16 at
6fb37ca6 (69 ms), on one before this change (38 ms), and on three after it (12, 75 and 409 ms). The commit window does not wait for a
follower that the majority does not need, which is the likely cause. Sixteen seeds cannot tell whether it has become more frequent.

**Not built:**

- Sending the clock's fields only every 25 ms would gain 0.36%, by calculation. But a leader would wait longer for its clock to be confirmed after a leap.
- Messages of their own for admissions, the lease or the clock would each cost 90 bytes of headers, trailer and tag, which is more than their fields. They could
  also be lost or overtaken separately, whereas the model takes a heartbeat and its admission numbers as one step.
- Dropping the header's 6 reserved bytes would gain 1%, by calculation, until encryption needs them.

The test is one again, with its first limits, on 16 seeds.

## One job each for `Leader` and `Follower`

A heartbeat therefore stays one datagram, but each matter in it has a small class that reads and writes its own fields.

| matter | at the leader | at the follower |
|---|---|---|
| whether the leader serves | `KeysInTouch` | `LeaderWatch` |
| admissions | `LeaderAdmissions` | `FollowerAdmission` |
| queues on the link | `LinkDelay` | `LinkDelay` |
| disk space | `MajorityRoom` | `FollowerRoom` |
| the comparison with the cold tier | `ColdTierCheck` | `FollowerColdCheck` |
| the read lease | `LeaderLease` | `FollowerLease` |
| clocks | `LeaderClockSync` | `FollowerClockSync` |

The two ends had each measured the link's delay in their own way. With one class, a follower reports the least delay since its last report rather than the
latest, and a new leader no longer reports a delay of 0 that it has not measured. With those two differences undone for the trial, the
simulator's hashes were as before on 30 seeds.

## `Membership`, `FollowerProgress` and four cuts

Fourteen classes each halved the cluster's size. All were right for three and five nodes. But `MajorityClock` and `Agreement` took the upper
median, which only two nodes of four have reached, and a change of members passes through even sizes. `Membership` now answers all such questions. Votes and commits
give it sets of nodes, or values by node ID, so it can later leave out a standby. Several classes still compare a plain count with `majoritySize()`, and standbys will have to revisit them.
`Quorum` also keeps its shortcut for exactly three nodes.

What a leader knew of a follower lay in `Quorum.Peer`, five arrays of `Leader`, two of `Handover` and one of `MajorityRoom`, with the room kept twice. It is now a
`FollowerProgress`, whose three named states replace tests of an incarnation against 0 together with a flag. The timing of the path is a `FollowerLink` beside it, because the consensus module knows nothing of links.

Four dependencies pointed up the server's layers, and would have made a cycle of packages. `Sequencer` and `Registrar` now take their own collaborators rather than `Core.Parts`,
`Inquiries` takes a `ReadIndex` rather than the `Leader`, `Greeter` takes a listener rather than `Vitals`, and `Founding` has left `Announcement`.

These changes gain no speed, and leave the simulator's hashes unchanged on 30 seeds. The first attempt did not: it set the wrong node's bit among those that had saved an admission's number,
which `QuorumTest` caught as well.
