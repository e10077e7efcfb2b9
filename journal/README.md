# The journal

Each entry records one decision: the problem, what was tried and measured, and why the choice fell as it did. An entry describes the code of its day.
[docs/](../README.md#documents) describes the present code. The notes on single bugs are in [bugs/](bugs/README.md), and the open ones are the [known issues](../docs/known-issues.md).

## Twenty decisions that explain the system

Read these first, in this order. Each figure is from its entry, and so from the build and the host of that day. [All entries](#elections-replication-and-fail-over) follow, by subject.

| | the problem | the choice | the figure |
|---|---|---|---|
| **Ordering a message** | | | |
| 1. [One sequencer](feeding-the-sequencer.md) | Several threads must receive, and the log has one end. | Lanes receive and answer, and hand their requests to one thread that orders them. | A p50 of 1.2 to 1.3 ms at the peak, against 2.4 to 2.7 with one thread for answers. A lock was no slower, but not safe across a change of leader. |
| 2. [Sessions are pipes](sessions-as-pipes.md) | Loss, order and size must be solved for UDP and shared memory alike. | A reliable byte pipe each way, with one answer for each request, in order. | An answer takes 16 bytes for a run of messages, and a session 320 KiB. |
| 3. [Strides and checkpoints](strides-and-checkpoints.md) | Recovery, replay and repair must start in the middle of 16 TB. | No index files. No batch crosses a multiple of 1 MiB, and each segment opens with a checkpoint. | A seek reads about 24 strides of 16 TB. |
| 4. [Whole blocks](whole-blocks.md) | Writing and syncing were two thirds of the median latency. | A long write stops at a block's end, so it needs no second copy against torn blocks. | The disk takes 734 to 922 µs of the median, against 902 to 1,039. |
| 5. [An index for retries](an-index-for-retries.md) | After an outage, each old retry read a segment, which kept the outage going. | An index in memory names the stride, and one read serves all who wait for it. | One retry from each of 400 gateways reads 2 MB, where it read 283 (simulated). |
| **Surviving failures** | | | |
| 6. [Death notices](death-notices.md) | 32 ms of a fail-over's 41 were the election timeout. | One idle thread alone owns a TCP socket, so the kernel resets it before it frees the process's memory. | The notice takes 0.7 ms, against 203 for an ordinary socket. |
| 7. [Standing](standing.md) | A restored disk looks like an honest crash. | A node counts only after a witness in shared memory, its peers or a unanimous election has shown its disk to be current. | The price: with one of three hosts dead and one rebooted, the cluster waits. |
| 8. [Admission numbers](admission-numbers.md) | A replaced host came back, was trusted, and helped elect a leader that lacked acknowledged messages. | Each return of a node gets a number that a majority saves, and votes carry the numbers. | One small synced write for each admission, and 40 bytes in a heartbeat. |
| 9. [Accepting a loss](accepting-a-loss.md) | When most disks were gone, the stream went on without a word. | Stop and say so. An operator starts a new history, whose positions lie beyond all old ones. | Three trials had silently lost 16,741, 36,045 and 78,905 messages. |
| 10. [Members and standbys](members.md) | A new address was an outage, and a second site had only full segments. | The list of members is in the log, and changes by one voter at a time. Standbys copy without a vote. | A recovery at another site had lost 54,080 of 120,000 messages. |
| **Sharing what is scarce** | | | |
| 11. [Credit and fair queueing](credit-and-fair-queueing.md) | Seven mechanisms throttled publishers, and large messages got up to 86 times the share of small ones. | One window limits commits by their delay, and one fair queue shares it by bytes. | Light gateways beside runaways have a p99 of 12 to 28 ms, against seconds at first (simulated). |
| 12. [The link's scheduler](link-scheduler.md) | Readers on a full link took the publishers' p99 from 2.6 to 42 ms. | Strict priority, at a rate that is learned from delay. | 2.0 ms. A configured rate that was a fifth too high gave 21 s. |
| 13. [The disk's scheduler](disk-scheduler.md) | Four replays took the publishers' p99 from 19 ms to 1.5 s. | Writes never wait. Reads get a window that shrinks when writes slow down. | An overloaded disk gives the log about 90% of its time, against 22% (simulated). |
| 14. [Multicast to relays](multicast.md) | Each relay takes 2.4 Gbit/s of a node's link at the peak. | Sessions stay, and one multicast datagram counts as sent in each session that is level. | 40 relays cost 1.11 copies of the stream (simulated). |
| **Keeping and protecting the stream** | | | |
| 15. [Seals](seals.md) | Whoever rewrites a segment can rewrite its checksums. | Every node hashes each segment into one chain, and the nodes compare. | 0.3 of a core at the peak, off the messages' path. |
| 16. [The cold tier](cold-tier.md) | Thirty days are 16 to 622 TB. | One node uploads, the store is the only record, and each stride is compressed by itself. | Synthetic orders shrink by 5 to 6 times, for about two cores. |
| 17. [The log's clock](log-clock.md) | Wrong wall clocks expired young messages, whatever rule was added. | Age is counted by boot clocks, in the log. Time that nobody saw pass is left out. | About 600 lines of special cases went, and two losses with them. |
| 18. [Encrypted datagrams](encrypted-datagrams.md) | Orders crossed the network in the clear. AES-GCM forbids a repeated nonce, and disks get restored. | Keys take a random salt, and the whole packet number travels and names the key. | A key protects at most 2²³ datagrams, so a replicator changes its own every 20 s at the peak. |
| **Building on it, and testing it** | | | |
| 19. [The service library](the-service-library.md) | An order book of 47 lines needed 177 of plumbing. | Every copy of an engine publishes every output, and the stream keeps the first. | The plumbing is one statement, and a copy's death needs no fail-over. |
| 20. [The simulator](simulator.md), and [the model](model.md) | The hard cases need several faults within milliseconds. | The real code runs in one thread under a seed, and Spin tries every order of the protocol's steps. | 40,000 seeds took 272 s. The model confirmed a hole in a fix that had been argued by hand. |

## Elections, replication and fail-over

- [How long a leader may be silent](election-timeout.md)
- [Reconnect storms, and who has a place beyond max_sessions](reconnect-storms.md)
- [Not waiting for a dead process](death-notices.md)
- [Learning how long a leader is usually silent](learned-silence.md)
- [Making a change of leader cheap](cheap-change-of-leader.md)
- [Which garbage collector a node runs](garbage-collector.md)
- [Confirming a unanimous election](confirming-a-unanimous-election.md)
- [A follower that is ready to lead](warm-followers.md)
- [A new leader's code must be compiled already](a-compiled-leader.md)
- [Leaving a dead source in milliseconds](leaving-a-dead-source.md)
- [Where the wait goes after an election](after-the-election.md)
- [A fail-over at the peak, stage by stage](fail-over-by-stage.md)
- [Who sends to the followers](replicator-threads.md)
- [Jumbo frames that need no setting](jumbo-frames.md)
- [A second receiver for a follower](a-second-receiver.md)
- [The ceiling, and what stands at it](the-ceiling.md)
- [Heartbeats, the thin link, and who counts a majority](heartbeats-and-membership.md)
- [A node that returns at peak](returning-at-peak.md)
- [Losing a zone](losing-a-zone.md)
- [A fresh copy races the recycling](copying-against-recycling.md)

## Trusting a disk

- [When a disk is trusted again](standing.md)
- [Telling a replaced host from the present one](admission-numbers.md)
- [Recognising a data folder that is a copy](copied-folders.md)
- [An independent check of the data folder](check-of-the-data-folder.md)
- [An independent check of clients' records, on file format 2](check-of-clients-records.md)
- [The audit at the peak, and the promises that it had not covered](peak-audit.md)
- [The audit of what is new in 0.3.0](audit-of-0.3.0.md)
- [Trying to refute the "impossible" known issues](assumptions.md)
- [When a checksum is not enough](checksums-are-not-enough.md)
- [Keyed hashes on the disk](keyed-hashes-on-disk.md)
- [Comparing unproven bytes with the peers](comparing-unproven-bytes.md)
- [A check of the new features](a-check-of-the-new-features.md)
- [A lack of descriptors is not damage](a-shortage-is-not-damage.md)

## Losing a majority

- [Beyond a minority: stop, say so, and start a new history](accepting-a-loss.md)
- [Members in the log, and standbys](members.md)
- [Telling a cluster from a restored copy of it](one-identity.md)
- [Suspected bugs in members and accepted losses](suspects-identity.md)
- [Catching up across a long link](long-paths.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Starting at the newest version, and leaving version 7](founding-version.md)
- [Caps and the nodes' key, changed without a stop](changing-keys.md)
- [What an accepted loss may destroy, or bring back](what-a-loss-may-destroy.md)
- [Each founding is a stream with an ID](stream-id.md)

## Formats and settings

- [Strides instead of an index, and checkpoints inside the log](strides-and-checkpoints.md)
- [Log state in tagged sections](log-sections.md)
- [Small files that say what they are, and the migration to them](small-files.md)
- [Messages that can grow, and versions that name each other](wire-versions.md)
- [Timers that do not shrink with the election timeout, and a builder for settings](timers-and-settings.md)

## Writing and sealing the log

- [One write in flight, from a copy](writes-in-flight.md)
- [Long writes stop at a block's end](whole-blocks.md)
- [Power cuts on the new disk path](power-cuts.md)
- [Power cuts while the stream expires](power-cuts-with-expiry.md)
- [Polling for the log's writes](polled-writes.md)
- [The core that finishes writes](the-core-that-finishes-writes.md)
- [Which file the next write goes into](spare-segments.md)
- [One scheduler for a node's disk](disk-scheduler.md)
- [Seals: one hash chain, the same on every node](seals.md)
- [Telling a fork by its bytes](telling-a-fork-by-its-bytes.md)
- [Invariants that are checked in production](invariants-in-production.md)
- [What sealing cost the peak](cost-of-sealing.md)

## The cold tier

- [The cold tier](cold-tier.md)
- [Room, and who uploads](room-and-uploader.md)
- [A store that is slow, and who goes first](slow-store.md)
- [Real object stores: stalls, credentials, latency and size](real-stores.md)
- [Margins on a slow store](slow-store-margins.md)
- [The upload lease went to nodes that read the store slowly](upload-lease-and-slow-readers.md)
- [Simplifying the cold tier: what could go, and why the lease stayed](simplifying-the-cold-tier.md)
- [The size of core: what refactoring could remove, and what the rest is](the-size-of-core.md)
- [Who may change the cold store](store-ownership.md)
- [Signed indexes in the cold tier](signed-cold-indexes.md)
- [Backups, restores, and the unfinished segment](backup-and-restore.md)
- [Does a backup slow publishers?](backup-beside-publishers.md)
- [Forged restores, and a store that passed for filled](unsigned-restores.md)
- [An independent check of the cold tier](check-of-the-cold-tier.md)

## Clocks and expiry

- [One elapsed-time clock in the log](log-clock.md)
- [An independent check of the clock, of expiry and of the keyed hashes](check-of-the-clock.md)
- [Timestamps within a second of the majority's clocks](majority-clock.md)
- [Timestamps when every wall clock steps](stepped-clocks.md)
- [Remembering what has expired](remembering-expiry.md)
- [Expiry in the log](expiry-in-the-log.md)
- [Verifying a stream that expires](verifying-what-expires.md)

## Publishing

- [A publisher's session is a two-way pipe](sessions-as-pipes.md)
- [Who appends, and who answers](feeding-the-sequencer.md)
- [How much a gateway gathers, and how much the sequencer does](pacing.md)
- [A pace that follows the load](pace-follows-the-load.md)
- [Which answers a lane sends first](order-of-answers.md)
- [The plain client, and what `pub` does without a majority](plain-client.md)
- [Old retries must not starve their connection](old-retries.md)
- [Twins that differ](twins-that-differ.md)
- [One window of numbers](one-window-of-numbers.md)
- [An index for retries](an-index-for-retries.md)
- [How a publisher ends](ends-of-a-publisher.md)
- [A gateway that was told more than the cluster has](a-gateway-that-was-told-more.md)
- [Events in the stream: gateways that go, and time](events-in-the-stream.md)
- [The service library](the-service-library.md)
- [A service after a restore](restoring-a-service.md)
- [Which snapshots to keep, and which count as backed up](snapshots-that-count.md)
- [An answer after one commit](answering-after-one-commit.md)
- [The test kit](the-test-kit.md)
- [The FIX gateway](fix-gateway.md)
- [What ends a FIX session's orders, and what a reset may discard](what-ends-a-fix-order.md)
- [One thread for a FIX session](one-thread-for-a-fix-session.md)

## Overload and fairness

- [How much a gateway may have unanswered](session-share.md)
- [Credit and fair queueing](credit-and-fair-queueing.md)
- [A backlog is served oldest first, and where it lies](serving-a-backlog.md)
- [A stall is no queue, and credit is earned](stalls-are-no-queue.md)
- [A backlog on a busy host](a-backlog-on-a-busy-host.md)
- [Slow new files](slow-new-files.md)
- [A copy on a full host](a-copy-on-a-full-host.md)
- [The backlog of an outage](the-backlog-of-an-outage.md)
- [Asking a slow node](asking-a-slow-node.md)
- [The busiest gateway: an unfinished trace](the-busiest-gateway.md)
- [A runaway that pulses](pulsing-runaways.md)
- [Queues bounded in time](queues-bounded-in-time.md)
- [A full connection: who waits, and where](a-full-connection.md)
- [One noisy interval cost a publisher its credit, and a catch-up its reads](stalls-cost-credit-and-reads.md)

## Subscribers and relays

- [One budget for a process](one-budget.md)
- [Feeding 2,000 sockets from one sender](feeding-a-crowd.md)
- [Replaying 8M messages a second](lending-replays.md)
- [One sweep for all who are late](one-sweep.md)
- [Relays that trail must gain on the stream](relays-that-trail.md)
- [Relays through a fail-over and a restart](dealing-relays.md)
- [Subscribers with sockets of their own](sockets-of-their-own.md)
- [One score for a reader's source](one-score-for-a-source.md)
- [What one delivery from shared memory costs](cost-of-a-delivery.md)
- [A relay's threads, its turns, and one digest for all its readers](sharing-a-datagrams-digest.md)
- [Fan-out at scale: why the benchmark missed by a hundred times](fan-out-at-scale.md)
- [The tail of deliveries to a crowd](tail-of-deliveries.md)
- [The crowd at full size](the-crowd-at-full-size.md)
- [Multicast from a follower to relays](multicast.md)
- [Gateways publish through their host's relay](forwarding-relays.md)
- [Forwarding on a crowded host](crowded-relays.md)
- [Readers of a crowded follower](a-crowded-follower.md)
- [Overload must cost readers time, never progress](leaving-a-relay.md)
- [A crowd that trails must weigh less than one flow](one-allowance.md)
- [A subscriber that was 10 s behind was not told](behind-by-age.md)
- [Commit times go in the log](commit-times-in-the-log.md)
- [A fast reader checks every message](checking-every-message.md)
- [Groups: many subscribers on one reader](groups.md)
- [A member owns its place, and each of its waits has a deadline](members-and-their-deadlines.md)
- [One index for a host's filtered readers](an-index-for-a-host.md)
- [How long a reader of shared memory naps](naps.md)
- [Topics, filtered reading and limited keys](filtered-reading.md)
- [Filters are sets, and windows count bytes sent](filters-are-sets.md)
- [A key for a set of topics](keys-for-sets.md)

## The network and the host

- [Ordinary trouble on a host](ordinary-trouble-on-a-host.md)
- [One scheduler for a node's link](link-scheduler.md)
- [Backing off on a slow link without starving on a lossy one](loss-and-congestion.md)
- [A cut of the congestion window is judged one round later](useless-cuts.md)
- [System calls without garbage](system-calls.md)
- [Spinning on a full host](spinning-on-a-full-host.md)
- [Lanes and replicators share threads at light load](sharing-threads.md)

## Keys

- [Which tag goes on every datagram](datagram-tags.md)
- [Encrypted datagrams](encrypted-datagrams.md)
- [Choosing a cipher](choosing-a-cipher.md)
- [What a revoked key may still read](revoked-readers.md)
- [A key writes only its own topics](keys-write-their-own-topics.md)
- [`key revoke` fails closed](revocation-fails-closed.md)

## The C client

- [Two rings, and the rules of a restart](c-client.md)
- [For a C gateway, the relay decides](only-the-relay-decides.md)

## SoupBinTCP

- [Feeds: one client's messages by its own numbers](feeds.md)
- [MoldUDP64: identical lines, and repair that ends](moldudp64.md)
- [SoupBinTCP: logins, acknowledgments and memory](soupbintcp.md)
- [SoupBinTCP logins take over by compare-and-set](soupbintcp-take-over.md)
- [A resume has an identity](a-resume-has-an-identity.md)
- [SoupBinTCP readers: number 0, Debug packets, and each message's time](soupbintcp-readers.md)
- [Nothing is dropped without a word](nothing-dropped-without-a-word.md): oversize messages, and a 403 before a deletion

## Operations and documents

- [A layout that shows the design](layout.md), with the old name of each class
- [Switches that are off by default](switches.md)
- [The demo, the runbook, and what trying them showed](venue-and-operations.md)
- [The tarball, the generated reference, and names for keys](release-and-reference.md)
- [Gauges that said what was not so](gauges-that-said-what-was-not-so.md)
- [Input as people write it](input-as-people-write-it.md)
- [Contradictions in the documents](contradictions-in-the-documents.md)
- [Documents that describe the present](documents.md)
- [A manual by task](a-manual-by-task.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Measuring the work on headroom and fail-over as a whole](measuring-headroom.md)
- [Measuring release 0.2.0](measuring-the-release.md)
- [Measuring release 0.3.0](measuring-0.3.0.md)
- [Closing on the floor: where the microseconds went](closing-on-the-floor.md)
- [The disk's tail, fresh files, and 5M for a minute](the-disks-tail.md)
- [Raising the rate, thread by thread](raising-the-rate.md)
- [Passes over a byte: what is worth removing](passes-over-a-byte.md)
- [Performance, build by build](performance-history.md)
- [Timing a sample of messages at each stage](stage-timing.md)
- [Capacity of the read side, build by build](capacity-history.md)
- [2,000 subscribers on many hosts](many-hosts.md)
- [The baseline: ca1a275](baseline.md)
- [A load generator that does not flatter, and does not get in the way](load-generator.md)

## The simulator, the model and fuzzing

- [Tests that run side by side](quick-tests.md)
- [The simulator](simulator.md)
- [Faults that 100,000 seeds had lacked](simulator-faults.md)
- [A random stream for each part of the simulator](random-streams.md)
- [Timing tests on many seeds](timing-tests-on-many-seeds.md)
- [Where CI's time goes](ci-time.md)
- [Seeds that made no progress](seeds-without-progress.md)
- [Checking the protocol with Spin](model.md)
- [Fuzzing behind the seal, and showing that the instruments bite](hostile-input.md)
- [Do the instruments bite?](planted-bugs.md)

## Independent checks

- [An independent check](independent-check.md)
- [The audit](audit.md)
- [The independent check moves into the repository](audit-kit.md)
- [An independent check of members, filters and services](audit-of-members-and-filters.md)
- [An independent check of the data folder](check-of-the-data-folder.md)
- [An independent check of clients' records, on file format 2](check-of-clients-records.md)
- [Naming the busiest gateway and the slowest reader](clients-and-readers.md)
- [The runbook, and how its procedures were tried](runbook.md)
- [Faults of real hosts: closing, narrow paths, addresses, saved files](real-hosts.md)
- [An independent check of the clients' side](check-of-the-clients-side.md)
- [An independent check of the FIX gateway, snapshots, the lists and three late fixes](check-of-fix-snapshots-and-elections.md)
- [An independent check of backups, upgrades and keys](a-check-of-backups-upgrades-and-keys.md)
- [An independent check of forwarding relays and fan-out](check-of-forwarding-and-fan-out.md)
- [An independent check of the feed balancer](check-of-the-feed-balancer.md)
- [An independent check of the release, of old bugs' cases, and of changed tests](check-of-the-release.md)
- [An independent check of members, whole-block writes, fail-over and multicast](check-of-members-and-writes.md)
- [An independent check of clients' records: backups, keys, upgrades and forwarding](check-of-backups-keys-and-forwarding.md)
- [An independent check of the datagram tag, the writer's own copy and other gains in speed](check-of-the-speed-work.md)
- [An independent check of shared threads, bursts, wide windows and two-thread sealing](check-of-shared-threads-and-bursts.md)
- [Trying to refute the "impossible" known issues](assumptions.md)
- [The fixes since 9013643: what they have passed, and what they cost](checks-of-the-fixes.md)
- [The fixes since 2467017b: the last checks](checks-since-2467017b.md)
- [Suspects: services and the FIX gateway](suspects-engine.md)
- [Suspects: keys and the operator's files](suspects-keys.md)
- [Suspects: the archive, cold stores and backups](suspects-store.md)
- [Suspects: clients and readers](suspects-clients.md)
- [Suspects: serving, and tests that were eased](suspects-serve.md)
- [Eased tests, and what became of each](eased-tests.md)
- [The soak](the-soak.md)
- [A saved position that can be checked](bookmarks.md)
- [A notice of falling behind is never late, and may be early](never-late.md)
- [An independent check of the new rules of 0.3.0](check-of-the-rules-of-0.3.0.md)
- [An independent check of clients' records, on 0.3.0](check-of-clients-records-on-0.3.0.md)
- [An independent check of encryption and expiry](check-of-encryption-and-expiry.md)
- [Tests that were changed for 0.3.0](tests-changed-for-0.3.0.md)
- [An independent check of the manual](check-of-the-manual.md)
- [An independent check of the tests changed since 3e604f28, and of the new reading code](check-of-tests-for-shared-reading.md)
- [An independent check of groups, sweeps, sets and early outputs](check-of-groups-sweeps-and-sets.md)
- [An independent check of the tests changed since c2a8f16f, the C client, the feeds and wide windows](check-of-tests-for-c-and-feeds.md)
- [An independent check of the C client, feeds, jumbo frames and the index](check-of-c-feeds-and-jumbo-frames.md)
- [An independent check of the changes since fed69beb](check-of-the-last-changes-to-0.3.0.md)
- [An independent check of the venue's parts, as a new user](check-of-the-venue-as-a-stranger.md)
- [An independent check of the release, as a new user](check-of-the-release-as-a-stranger.md)
- [The venue's loose ends](the-venues-loose-ends.md)
- [The earlier bugs' cases, the model and the release, on 0.3.0](old-cases-on-0.3.0.md)
- [An independent check of holders, silence and withheld orders, with the other features](check-of-holders-and-silence.md)
- [The check of 0.3.0, repeated after the last fixes](check-of-0.3.0-repeated.md)
- [An independent check of the fixes since 900b635e](check-of-the-fixes-since-900b635e.md)
- [An independent check of the fixes of groups, notices and `OutputReader`](check-of-the-reading-fixes.md)
- [An independent check of the core, and of the clients' record, at 2acda214](check-of-0.3.0-core.md)
- [An independent check of the clients and connectors, at 2acda214](check-of-0.3.0-clients.md)
- [An independent check of the operator's tools, at 2acda214](check-of-0.3.0-operators-tools.md)
- [An independent check of the fixes to resumes, the C gateway, retries and silence](check-of-the-publishing-fixes.md)
- [An independent check of the upgrade to 0.4.0, the guards on keys, and the feeds](check-of-the-upgrade-keys-and-feeds.md)
- [Strict forms again, and the unreliable tests](strict-forms-again.md)
- [Deleting wire version 8](deleting-version-8.md)
- [The stream's start](the-streams-start.md)
- [An independent check of the fixes to what the cluster keeps](check-of-the-keeping-fixes.md)
- [Messages that do not fit a packet](messages-that-do-not-fit.md)
- [A port for presence](a-port-for-presence.md)
- [An independent check of the budget](check-of-the-budget.md)
- [What the first fixes of 0.4.0 cost](cost-of-the-first-fixes.md)
