# Notes on bugs

Each note says how a bug was found, its cause, and the fix at that time. A later [decision](../README.md) may have replaced that fix.
The bugs that are open now are the [known issues](../../docs/known-issues.md).

## Bugs without a number

- [A crowd of replays hid the queue that it made](a-crowd-hid-its-queue.md)
- [A marker passed for a subscriber's lag](a-marker-passed-for-lag.md)
- [A node mended a forged seal before `verify` asked for it](a-seal-was-mended-before-verify-asked.md)
- [A cluster that could elect, but never commit](a-stale-commit.md)
- [The bugs that were found up to 9013643](bugs.md)
- [After an accepted loss, one more wiped disk could stop uploads for good](chain-of-seals-lost-after-a-loss.md)
- [The commit window could leave a slow disk half idle](commit-window-starved-a-disk.md)
- [Six seeds of 2467017b that the simulator misjudged](false-alarms-of-2467017b.md)
- [Two simulator seeds that failed at 9013643](two-seeds-of-9013643.md)
- [One host name that did not resolve stopped everything from starting](unresolved-names.md)

## Bugs, from 9013643 on

They are named by their harm: *loss* of confirmed data, a *wrong* answer, a *crash*, *access* that should be denied, and a *hang*.

- [Three wrong answers of the example venue: repeated IDs, ignored fields and false results](wrong-fix-ids-fields-and-false-results.md)

- [loss-1: a bare mount point passed for an empty store](loss-1-bare-mount-taken-for-the-store.md)
- [loss-2: a follower deleted its archive on the leader's word](loss-2-one-budget-erased-all.md)
- [loss-3: a start cut a committed log at a flipped bit, and called the disk intact](loss-3-a-start-cut-the-committed-log.md)
- [loss-4: a failed `stat` was taken for a missing file](loss-4-failed-stat-taken-for-absence.md)
- [loss-5: one damaged stride cost every older segment](loss-5-damage-cost-sound-segments.md)
- [loss-6: after `--trust-disk` on a copy, the replaced host still counted](loss-6-trust-disk-left-the-old-host-trusted.md)
- [loss-7: a witness that was restored with its disk vouched for it](loss-7-a-witness-on-a-disk.md)
- [loss-8: a refused start threw the witness away](loss-8-a-refused-start-forgot-the-witness.md)
- [loss-9: writes were acknowledged from a file that had lost its name](loss-9-acknowledged-from-a-nameless-file.md)
- [loss-10: a log older than 1,024 elections was dropped](loss-10-old-epochs-restarted-the-copy.md)
- [loss-11: copies were recycled that the store had lost](loss-11-recycled-without-a-second-look.md)
- [loss-12: old copies acknowledged messages at used positions, though the store could prove them old](loss-12-old-copies-acknowledged-while-the-store-was-out.md)
- [loss-13: `--accept-loss` gave up what had survived](loss-13-accept-loss-gave-up-what-survived.md)
- [loss-14: a left-over `--accept-loss` gave up the only good node, or made a loss where there was none](loss-14-a-left-over-flag.md)
- [loss-15: a drill on spare hosts wrote to the real cluster's store](loss-15-drill-wrote-to-the-real-store.md)
- [loss-16: young messages expired everywhere](loss-16-young-messages-expired.md)
- [loss-17: the scrub never got round](loss-17-the-scrub-never-got-round.md)
- [loss-18: the first release misread a folder after a loss, and an interrupted upgrade left no ballot](loss-18-downgrade-and-upgrade.md)
- [loss-19: a broken answer from S3 was taken for a missing object, or an empty bucket](loss-19-a-broken-s3-answer-taken-for-absence.md)
- [loss-20: with another `segment`, `--accept-loss` took a full cold tier for an empty one](loss-20-another-segment-size-hid-the-cold-tier.md)
- [loss-21: new hosts skipped what the store had once held](loss-21-new-hosts-skipped-on-stale-proof.md)
- [loss-22: a vote that rested on `--trust-disk` let the winner skip the comparison with the store](loss-22-a-vouched-vote-skipped-the-store.md)
- [loss-23: a backup could be restored only once](loss-23-a-backup-could-be-restored-only-once.md)
- [loss-24: clocks that stepped ahead expired young messages](loss-24-clocks-stepped-ahead.md)
- [loss-25: old copies on rebooted hosts are taken for current](loss-25-old-copies-on-rebooted-hosts.md)
- [loss-26: an S3 server that came back empty was taken for the store](loss-26-an-empty-bucket-was-adopted.md)
- [loss-27: a sector that every disk tore at a power loss took acknowledged messages with it](loss-27-torn-sector.md)
- [loss-28: under expire_by_size, a passing read error deleted sound segments](loss-28-a-passing-read-error-expired-sound-segments.md)
- [loss-29: rot in the cold tier was not noticed while a node could mend it](loss-29-cold-rot-is-not-noticed.md)
- [loss-31: what has left the disks is one copy](loss-31-the-cold-tier-is-one-copy.md)
- [loss-35: a bit that flips in a node's heap is believed](loss-35-a-flipped-bit-in-the-heap.md)
- [loss-36: two holes in accepting a loss](loss-36-two-holes-that-the-model-found.md)
- [loss-37: `--accept-loss` gave up a running node of a later history](loss-37-a-running-survivor-was-given-up.md)
- [loss-38 and hang-56: old copies that had held an election outranked the current disks](loss-38-old-copies-outranked-current-disks.md)
- [loss-45: a restore took a store that was given up, and then hid the present one](loss-45-a-given-up-store-was-taken-for-a-restore.md)
- [loss-46: first files that were put back from a backup were recycled](loss-46-first-files-that-were-put-back-were-recycled.md)
- [loss-75: with a cold tier, empty folders gave up the survivor](loss-75-empty-folders-gave-up-the-survivor.md)
- [loss-85: expiry in a folder store removed a link to a subfolder, however much that held](loss-85-expiry-removed-a-link.md)
- [loss-90: a passing read error was taken for a bad sector](loss-90-a-passing-read-error-taken-for-a-bad-sector.md)
- [loss-96: an upgrade deleted messages at once under `expire_by_size`](loss-96-an-upgrade-expired-by-size.md)
- [loss-97: a damaged or unrelated `history` skipped the check for an overlooked store](loss-97-a-damaged-history-hid-the-present-store.md)
- [loss-103: nodes recycled a segment whose object they had found rotten](loss-103-known-rot-was-recycled.md)
- [loss-104: damaged copies were set aside while the node that could mend them was down](loss-104-copies-were-set-aside-while-a-peer-was-down.md)
- [loss-110: on five nodes, a vouched copy and its original could elect two leaders of one epoch](loss-110-a-vouched-node-voted-twice.md)
- [loss-111: a current folder was overwritten by old copies that had used its epoch again](loss-111-epochs-and-lengths-passed-for-a-match.md)
- [loss-130: lengthening `retention` ended the doubt about a clock](loss-130-a-longer-retention-ended-the-doubt.md)
- [loss-131: timestamps that were ahead excused a later step](loss-131-a-timestamp-excused-a-later-step.md)
- [loss-132: a node on a new folder followed one peer's wrong time](loss-132-a-newcomer-followed-one-peer.md)
- [loss-133: a node's count of the log's age outlasted an accepted loss](loss-133-sightings-outlasted-an-accepted-loss.md)
- [loss-140: accepting a loss overwrote a current folder's last segment with another stream's](loss-140-a-current-folder-was-overwritten-from-the-store.md)
- [loss-141: a current folder was dropped if another node had `--accept-loss`](loss-141-the-flag-went-to-another-node.md)
- [loss-142: in a restore, empty peers talked the restored node into a wrong clock](loss-142-empty-peers-vouched-for-a-wrong-clock.md)
- [loss-150: expiry trusted the order of a bucket's listing, and its answer to a deletion](loss-150-expiry-trusted-a-listings-order.md)
- [loss-201: a rehearsed restore led its clients to the real cluster](loss-201-a-drill-reached-the-real-cluster.md)
- [loss-202: a restore skipped sealed messages, and the nodes then deleted them](loss-202-sealed-pieces-behind-a-later-upload.md)
- [loss-203: on SeaweedFS, a restore left out the sealed tail](loss-203-seaweedfs-hid-the-tail.md)
- [loss-204: an added store was not given unexpired segments, and `verify` passed](loss-204-an-added-store-lacked-unexpired-segments.md)
- [loss-205: `claim-store` silenced the running cluster's answer to the roll call](loss-205-a-claim-silenced-the-roll-call.md)
- [loss-206: a healthy store got no messages while another store, or one host's mount, was down](loss-206-a-healthy-store-was-starved.md)
- [loss-207: FIX orders were counted as received, but never entered or rejected](loss-207-fix-orders-vanished-in-a-long-outage.md)
- [loss-208: fills and cancels after a FIX session's close were thrown away](loss-208-fix-reports-were-dropped-at-the-close.md)
- [loss-209: after a new `format`, the FIX gateway dropped its reports](loss-209-fix-reports-were-dropped-after-a-format.md)
- [loss-210: an uncommitted tail hid what a standby held](loss-210-a-tail-hid-a-standbys-messages.md)
- [loss-211: `--accept-loss` did not wait for added members](loss-211-a-loss-did-not-wait-for-added-members.md)
- [loss-212: a take-over's new IDs hid a live leader](loss-212-new-ids-hid-a-live-leader.md)
- [loss-213: a backup that had lost its manifest dropped its older segments](loss-213-a-backup-without-its-manifest.md)
- [loss-214 and crash-262: commands lost or damaged the files that they wrote](loss-214-files-of-commands-were-not-synced.md)
- [loss-215: a forgotten `--accept-loss` gave up a node that was only rebooting](loss-215-a-forgotten-flag-accepted-a-loss.md)
- [loss-216: a revoked admin key deleted messages through a node that was cut off](loss-216-a-revoked-key-expired-messages.md)
- [loss-217: an accepted loss preferred an earlier stream's longer backup](loss-217-a-loss-chose-an-earlier-stream.md)
- [loss-218: at an accepted loss, a full disk dropped an acknowledged message](loss-218-a-full-disk-dropped-a-tail.md)
- [loss-219: an orderly stop left the last messages out of the cold store](loss-219-an-orderly-stop-left-the-tail-out.md)
- [loss-220: a folder and a link to it passed for two cold stores](loss-220-one-store-passed-for-two.md)
- [loss-409: `status` advised expiring messages within the retention](loss-409-status-advised-expiring-young-messages.md)
- [loss-420: a FIX session that resets itself dropped orders in an outage](loss-420-a-resetting-fix-session-dropped-orders.md)
- [loss-421: an upgrade of the FIX gateway dropped the reports that waited](loss-421-an-upgrade-dropped-waiting-fix-reports.md)
- [loss-426: after a restore, `seal` passed a store that had missed segments](loss-426-seal-passed-a-store-that-was-behind.md)
- [loss-431: a left-over `--accept-loss --voters` gave up an absent standby](loss-431-left-over-voters-gave-up-a-standby.md)
- [loss-434: nodes that are stopped in turn leave the tail out of the store](loss-434-stops-in-turn-leave-the-tail.md)
- [loss-435: a remounted folder passes for a second store](loss-435-a-remount-passes-for-a-second-store.md)
- [loss-440: a left-over `--accept-loss` accepted the next loss](loss-440-a-left-over-flag-accepted-the-next-loss.md)
- [loss-441: snapshots of volumes led a drill's clients to the real cluster](loss-441-snapshots-led-clients-to-the-real-cluster.md)
- [loss-490: a segment that only a standby had was never stored again](loss-490-a-standbys-only-copy-was-not-stored.md)
- [loss-493: `seal` passed a store that had been put back on the list](loss-493-seal-passed-a-store-that-came-back.md)
- [loss-529: `seal` passed a first store that lacked what only a standby had](loss-529-seal-passed-what-only-a-standby-had.md)
- [loss-560: a FIX Reject was lost at a reset](loss-560-a-fix-reject-was-lost-at-a-reset.md)
- [loss-603: rolled-back voters ignore a standby that knows more](loss-603-voters-ignore-a-standby-that-knows-more.md)
- [loss-610: rolled-back voters ignore a relay that knows more](loss-610-voters-ignore-a-relay-that-knows-more.md)
- [loss-611: a dead node's `--accept-loss` still founded a history](loss-611-a-dead-nodes-offer-founded-a-history.md)
- [loss-612: clones wrote to the store of a real node that had no leader](loss-612-clones-overlooked-a-running-node.md)
- [loss-613: a drill on copies that were called moved named the real members](loss-613-moved-copies-named-the-real-members.md)
- [loss-631: a write just after `tail` was deleted had no guard](loss-631-a-write-just-after-tail-was-deleted.md)
- [wrong-1: a retry was compared with another message](wrong-1-retry-matched-to-another-message.md)
- [wrong-2: an offer that threw was published](wrong-2-offer-that-threw-was-published.md)
- [wrong-3: what one node lacked was called expired](wrong-3-missing-called-expired.md)
- [wrong-3, for publishers: a retry was called expired, and so sequenced, though its first copy was kept](wrong-3-retry-called-expired-though-kept.md)
- [wrong-4: messages were called refused, and were in the stream](wrong-4-refused-but-in-the-stream.md)
- [wrong-5 and hang-6: a stale source called itself current](wrong-5-stale-source-called-current.md)
- [wrong-6: a fenced twin was let in again](wrong-6-fenced-twin-came-back.md)
- [wrong-7: an opening that was old, had failed or was rejected fenced the live publisher](wrong-7-old-opening-fenced-the-live-publisher.md)
- [wrong-8: a twin that had missed a number could never publish again](wrong-8-twin-never-rejoined.md)
- [wrong-9: `sub --to TIME` ended early](wrong-9-to-time-ended-early.md)
- [wrong-10: a stale message came with no notice](wrong-10-stale-and-not-told.md)
- [wrong-11: a message that was called unknown lost its number](wrong-11-unknown-lost-its-number.md)
- [wrong-12: outcomes were never reported](wrong-12-outcomes-never-reported.md)
- [wrong-13: `verify` passed what it had not read, and failed what was sound](wrong-13-verify-erred-both-ways.md)
- [wrong-14: other bytes were called sequenced, and both twins were told "duplicate"](wrong-14-sequenced-or-duplicate-without-proof.md)
- [wrong-15: a healthy cluster gave false errors](wrong-15-false-errors-from-a-healthy-cluster.md)
- [wrong-16: after an accepted loss, clients were given wrong reasons and answers](wrong-16-wrong-reasons-after-a-loss.md)
- [wrong-17: `/ready` and `status` said that all was well when it was not](wrong-17-all-is-well-when-it-is-not.md)
- [wrong-18: the examples published wrong trades, died on a bad order, and invited a double order](wrong-18-examples-misled.md)
- [wrong-19: a subscriber was told of a lag that it did not have](wrong-19-age-too-high.md)
- [wrong-20: `verify --data` failed on a sound backup that was mounted read-only](wrong-20-verify-needed-write-access.md)
- [wrong-21: a leader that woke from a pause stamped messages before they were sent](wrong-21-woken-leader-stamped-in-the-past.md)
- [wrong-22: a replay from the start was told that the start had expired](wrong-22-start-moved-on.md)
- [wrong-23: the Python publisher, once fenced, logged in again and fenced its successor](wrong-23-fenced-script-took-its-id-back.md)
- [wrong-24: after a listener threw a checked exception, later messages were told others' outcomes](wrong-24-checked-exception-shifted-answers.md)
- [wrong-25: a failure to write the output was taken for a lost connection](wrong-25-failed-output-was-retried.md)
- [wrong-26: a flipped bit in the client table went unnoticed](wrong-26-client-table-had-no-checksum.md)
- [wrong-27: `verify` passed a stream whose beginning was gone](wrong-27-verify-passed-a-lost-start.md)
- [wrong-28: `verify --cluster` called intact what it had not read or compared](wrong-28-verify-passed-what-it-had-not-compared.md)
- [wrong-29: one wrong clock in a bare majority stopped the timestamps, or set them ahead](wrong-29-one-wrong-clock-in-a-bare-majority.md)
- [wrong-30: `verify --cluster` printed a head for bytes that it had not read](wrong-30-verify-printed-a-head-it-had-not-read.md)
- [wrong-31: a relay served the stream of a cluster that had been formatted again](wrong-31-a-relay-outlived-its-cluster.md)
- [wrong-32: `verify`, `doctor`, `status` and SoupBinTCP logins misled in small ways](wrong-32-tools-misled-in-small-ways.md)
- [wrong-33: a cut-off follower and the wait for the cold tier raised no alert](wrong-33-trouble-raised-no-alert.md)
- [wrong-34: a reader with the nodes' key was told that the cold tier had lost the stream](wrong-34-nodes-key-could-not-read-the-cold-tier.md)
- [wrong-35: a segment that was changed under its checksums was served](wrong-35-forged-segment-is-served.md)
- [wrong-36: a leader that had been replaced turned clients down from its stale table](wrong-36-a-cut-off-leader-said-no.md)
- [wrong-37: a SoupBinTCP login that had been rejected fenced the live publisher afterwards](wrong-37-a-rejected-login-fenced-later.md)
- [wrong-38: a reader was told "missing" of what a slow node kept](wrong-38-missing-though-a-slow-node-had-it.md)
- [wrong-39: damage where no seal was yet was reported, and not mended](wrong-39-damage-in-a-blank-seal.md)
- [wrong-40: a SoupBinTCP login that the network had held back fenced its client's later session](wrong-40-a-late-login-fenced-its-own-client.md)
- [wrong-45: expired segments were uploaded again, and left a gap](wrong-45-expired-segments-were-uploaded-again.md)
- [wrong-70: `verify` passed a store that had lost all that only it held](wrong-70-verify-passed-a-gutted-store.md)
- [wrong-71: an earlier build's object `history` was believed though it was damaged](wrong-71-a-bare-history-was-believed.md)
- [wrong-72: `verify` passed the store that a move had given up](wrong-72-verify-passed-a-given-up-store.md)
- [wrong-75: openings were ordered by a clock that steps](wrong-75-openings-were-ordered-by-a-clock-that-steps.md)
- [wrong-80: a subscriber was told that it fell behind, after a fail-over that followed lost heartbeats](wrong-80-a-false-notice-after-lost-heartbeats.md)
- [wrong-81: `verify` named damage that it had not come to](wrong-81-verify-named-a-later-position.md)
- [wrong-82: a follower that had been cut off served its backlog as new](wrong-82-a-healed-follower-served-stale-untold.md)
- [wrong-83: after two losses, a subscriber was sent past a whole history](wrong-83-a-second-loss-misdirected-readers.md)
- [wrong-85: a failed publish did not say that its opening may have fenced the holder](wrong-85-a-failed-publish-had-fenced.md)
- [wrong-86: clients were misled in five small ways](wrong-86-clients-misled-in-small-ways.md)
- [wrong-87: after an accepted loss, a gateway whose acknowledged messages were gone carried on untold](wrong-87-a-gateway-was-not-told-of-its-loss.md)
- [wrong-98: a SoupBinTCP login that waited at a paused relay fenced a standby](wrong-98-a-login-waited-at-a-paused-relay.md)
- [wrong-101: a segment that its seal had rejected left traces](wrong-101-a-rejected-segment-left-traces.md)
- [wrong-120: a host whose clock has stood still takes old messages for new (open for a hidden pause)](wrong-120-a-clock-that-stood-still.md)
- [wrong-121: after an accepted loss, a resumed gateway carried on untold](wrong-121-a-resumed-gateway-was-not-told-of-its-loss.md)
- [wrong-122: a replaced SoupBinTCP publisher whose logins were slow was never told that it was fenced](wrong-122-a-late-login-was-never-told-fenced.md)
- [wrong-123: a restarted leader's old commits passed for new](wrong-123-a-restarted-leaders-commits-passed-for-new.md)
- [wrong-124: a follower that had held its readers back handed them the backlog as new, once it led](wrong-124-a-held-back-follower-led-untold.md)
- [wrong-125: after an accepted loss, a gateway's own earlier session hides its lost messages](wrong-125-an-earlier-session-hides-the-loss.md)
- [wrong-126: a restarted leader takes recent messages for old, if its predecessor's clock was behind](wrong-126-a-needless-notice-after-a-restart.md)
- [wrong-130: a start with clocks ahead passed lost objects off as expired](wrong-130-a-wrong-start-excused-lost-objects.md)
- [wrong-140: a restore did not name the hole between a folder and an older copy of the store](wrong-140-a-restore-did-not-name-a-hole.md)
- [wrong-141: a reader with another `segment` was told that kept messages had expired](wrong-141-a-readers-own-segment-size.md)
- [wrong-221: `verify` passed while a sealed segment was damaged on every disk](wrong-221-verify-passed-damaged-disks.md)
- [wrong-222: reordered datagrams had live gateways reported as silent](wrong-222-reordering-silenced-gateways.md)
- [wrong-223: a later offer got in ahead of an earlier one](wrong-223-a-later-offer-overtook.md)
- [wrong-224: a fenced gateway was told *refused* of an order that its standby then got in](wrong-224-refused-while-a-standby-sent-it.md)
- [wrong-225: a limited key counted too few messages](wrong-225-a-limited-key-counted-too-few.md)
- [wrong-226: a SoupBinTCP reader with an expired number was sent past kept messages](wrong-226-sent-past-kept-messages.md)
- [wrong-227: a SoupBinTCP reader resumed in another stream](wrong-227-a-session-resumed-in-another-stream.md)
- [wrong-228: a FIX gateway that started on a new day reported yesterday's fills again](wrong-228-fix-repeated-yesterdays-fills.md)
- [wrong-229: a FIX connection that was reset during its logon left its orders to trade](wrong-229-a-lost-fix-connection-kept-its-order.md)
- [wrong-230: a filled FIX order was entered again after the steps for an expired copy](wrong-230-a-fix-order-was-entered-again-after-expiry.md)
- [wrong-231: after a reset, a resent FIX order with an old ClOrdID got no answer](wrong-231-a-resent-fix-order-got-no-answer.md)
- [wrong-232: a rejected FIX cancel called its live order rejected](wrong-232-a-rejected-cancel-called-its-order-rejected.md)
- [wrong-233: a very high bid made the example's auction fill at a negative price](wrong-233-an-auctions-price-overflowed.md)
- [wrong-234: live gateways were `silent` after `gateway_timeout` was shortened, or when their relay stopped](wrong-234-live-gateways-were-silent.md)
- [wrong-235: after a change of source, a reader that polled every 1.9 s got stale messages untold](wrong-235-a-periodic-reader-was-not-told.md)
- [wrong-236: a replay from the start skipped what a peer had just uploaded, or a standby kept](wrong-236-kept-messages-were-called-expired.md)
- [wrong-237: a kept part of the stream was called missing while its holder paused](wrong-237-a-pause-made-the-stream-missing.md)
- [wrong-238: a search by time failed in a sound segment between two holes](wrong-238-a-search-failed-between-two-holes.md)
- [wrong-239: a store was called forged after the nodes' key had changed in its last segment](wrong-239-a-true-store-was-called-forged.md)
- [wrong-240: a new stream inherited an earlier one's record of expiry](wrong-240-a-new-stream-inherited-expiry.md)
- [wrong-241: one node on an old folder gave a new reader a stream that was given up](wrong-241-a-lone-old-folder-served-a-new-reader.md)
- [wrong-242: a late call from an uncommitted founding ended publishers](wrong-242-a-late-call-ended-publishers.md)
- [wrong-243: with half of the disks lost, `status` said that the election should end soon](wrong-243-status-awaited-an-impossible-election.md)
- [wrong-244: `member add` called a voter a standby](wrong-244-member-add-called-a-voter-a-standby.md)
- [wrong-245 and other-289: the register of keys depended on its order, and took a renewal for another key](wrong-245-the-register-depended-on-its-order.md)
- [wrong-246: `verify` blamed a healthy node for a revoked key](wrong-246-verify-blamed-a-node.md)
- [wrong-247: a twin on a full cluster was told that it skips ahead](wrong-247-a-twin-was-told-it-skips-ahead.md)
- [wrong-248: a SoupBinTCP reader was told to log in at a byte position](wrong-248-told-a-byte-position.md)
- [wrong-401: a twin was told that another's copy was its own](wrong-401-a-twin-was-told-of-anothers-copy.md)
- [wrong-410: `last-loss` was never written if the flag was taken out early](wrong-410-last-loss-was-never-written.md)
- [wrong-411: `seal` and `backup` took the operator's segment size for the nodes'](wrong-411-a-tool-took-another-segment-size.md)
- [wrong-412: a second restore from one backup gave its last messages new positions](wrong-412-a-second-restore-moved-messages.md)
- [wrong-413: `claim-store` succeeded, but left the store to the lost history](wrong-413-claim-store-handed-nothing-over.md)
- [wrong-414: `status` called a restored leader down while the others copied from it](wrong-414-a-restoring-leader-was-called-down.md)
- [wrong-415: `pub` with a closed stdin published a file of the JDK](wrong-415-pub-published-the-jdk.md)
- [wrong-416: `pub --base64 --seq` gave a bad line no number](wrong-416-a-rerun-doubled-a-line.md)
- [wrong-422: FIX fills came again after a `format` of the results' cluster alone](wrong-422-fix-repeated-fills-after-a-format.md)
- [wrong-428: `verify` from a distant host called healthy nodes old copies](wrong-428-verify-called-healthy-nodes-old-copies.md)
- [wrong-429: `verify` passed while the unfinished stride was damaged](wrong-429-verify-passed-a-damaged-last-stride.md)
- [wrong-437: a FIX session that had reset itself entered a forgotten order again](wrong-437-a-reset-session-passed-for-new.md)
- [wrong-438: a FIX order for an option traded the stock](wrong-438-a-fix-option-order-traded-the-stock.md)
- [wrong-439: a duplicate ClOrdID called a live order rejected](wrong-439-a-duplicate-called-a-live-order-rejected.md)
- [wrong-491: what only a stopped standby kept was silently left out](wrong-491-a-stopped-standbys-part-is-left-out.md)
- [wrong-494: `verify` took the auditor's segment size for the nodes'](wrong-494-verify-took-another-segment-size.md)
- [wrong-495: a replay from one node was told that the node had left](wrong-495-a-tied-replay-was-told-its-node-had-left.md)
- [wrong-497: revoking the operator's first key was said to have failed](wrong-497-revoking-the-operators-key-failed.md)
- [wrong-498: FIX fills came again after the results' cluster had accepted a loss](wrong-498-fix-fills-came-again-after-a-loss.md)
- [wrong-499: `key cap` misses a cap that a key inherits from the cluster file](wrong-499-key-cap-misses-an-inherited-cap.md)
- [wrong-504: a peer's folder got past `last-loss`](wrong-504-a-peers-folder-got-past-last-loss.md)
- [wrong-505: `sub --stream` read a history that was given up](wrong-505-a-named-stream-read-a-lost-history.md)
- [wrong-520: `backup` ignored an earlier `--start`](wrong-520-backup-ignored-an-earlier-start.md)
- [wrong-521: `expire` overlooked what a standby kept](wrong-521-expire-overlooked-standbys.md)
- [wrong-522: an end time that had expired stopped a reader short](wrong-522-an-expired-end-time-stopped-a-reader.md)
- [wrong-523: `verify` took a standby's word on what had expired](wrong-523-verify-took-a-standbys-expiry.md)
- [wrong-524: damaged copies were set aside while a standby was down](wrong-524-copies-were-set-aside-while-a-standby-was-down.md)
- [wrong-530: `expire` took the operator's segment size for the nodes'](wrong-530-expire-took-another-segment-size.md)
- [other-750: `status` hid a wait for a removed voter](other-750-status-hid-a-wait-for-a-removed-voter.md)
- [other-751: `expire` failed just after an accepted loss](other-751-tools-failed-just-after-a-loss.md)
- [slow-752: a standby put back one segment a minute](slow-752-a-standby-waited-at-each-segment.md)
- [wrong-532: a raised budget hid what a silent standby kept](wrong-532-a-raised-budget-hid-a-silent-standby.md)
- [wrong-534: a store that was made from a backup was called forged at the next loss](wrong-534-a-backups-store-was-forged-at-the-next-loss.md)
- [wrong-540: a gateway's messages followed its `closed` event](wrong-540-messages-followed-closed.md)
- [wrong-541: a live gateway was reported as closed when a rival resumption closed](wrong-541-a-live-gateway-was-reported-closed.md)
- [wrong-542: a `Subscriber` got stale events with no notice](wrong-542-stale-events-came-untold.md)
- [wrong-543: after nine quiet minutes, an old commit could pass for new](wrong-543-an-old-commit-passed-for-new.md)
- [wrong-544: a retry that could not be looked up was told "no majority"](wrong-544-a-slow-look-up-blamed-the-majority.md)
- [wrong-548: in `sub`'s text, a payload could pass for a topic](wrong-548-a-payload-passed-for-a-topic.md)
- [wrong-549: `sub --via shm` falsely said that it was reading over UDP](wrong-549-sub-falsely-warned-of-udp.md)
- [wrong-550: `sub --to TIME` with a filter left out the last messages](wrong-550-a-filtered-sub-ended-early.md)
- [wrong-551: a replay was told "Caught up." when it had only found a source](wrong-551-a-replay-was-told-that-it-had-caught-up.md)
- [wrong-552: live gateways were reported as silent after the nodes had restarted](wrong-552-a-restart-silenced-live-gateways.md)
- [wrong-563: a service's copy whose twin opened during an accepted loss carried on](wrong-563-a-copy-published-across-a-loss.md)
- [wrong-600: a node that was cut off served its altered disk](wrong-600-a-cut-off-node-served-its-altered-disk.md)
- [wrong-604: slow peers passed for absent ones](wrong-604-slow-peers-pass-for-absent-ones.md)
- [wrong-605: a reader that had been cut off was called level](wrong-605-a-cut-off-reader-was-called-level.md)
- [wrong-606: a long outage silenced gateways that poll slowly](wrong-606-a-long-outage-silenced-slow-pollers.md)
- [wrong-607: a renewal took a stale cap](wrong-607-a-renewal-took-a-stale-cap.md)
- [wrong-630: one reader's verdict let another's forged stride through](wrong-630-a-verdict-let-a-forged-stride-through.md)
- [wrong-632: messages that had expired by hand came back after another loss](wrong-632-expired-messages-came-back-after-a-loss.md)
- [wrong-650: messages of a replaced session followed `closed`](wrong-650-a-replaced-session-outlasted-closed.md)
- [wrong-651: a gateway that returned from `silent` and closed got no `closed`](wrong-651-a-silent-gateway-was-never-closed.md)
- [wrong-652: an idle gateway with `Via.SHM` was called silent when the lead left its host](wrong-652-shared-memory-made-a-gateway-silent.md)
- [crash-1: with a cold tier, followers died of full disks](crash-1-full-disks-killed-followers.md)
- [crash-2: recycling stopped for good](crash-2-recycling-stopped-for-good.md)
- [crash-3: a node with another `segment` was let in](crash-3-another-segment-size.md)
- [crash-4: sessions that were allowed did not fit the heap](crash-4-sessions-outgrew-the-heap.md)
- [crash-5: a temporary folder that is `noexec` or full stopped every node at the first upload](crash-5-zstd-could-not-load.md)
- [crash-6: the seals of a lost history condemned the new one](crash-6-seals-of-a-lost-history.md)
- [crash-7: an out-of-date witness marked current disks as lost](crash-7-an-old-witness-condemned-current-disks.md)
- [crash-8: damage that peers could repair stopped a node](crash-8-bad-sector-and-missing-file.md)
- [crash-9: full shared memory ended a client, and a stalled subscriber kept a node from starting](crash-9-shared-memory-and-clients.md)
- [crash-10: the files of seals used up the disk's slack](crash-10-seals-filled-the-disk.md)
- [crash-11: growing the leader's disk first killed both followers](crash-11-growing-the-leader-first.md)
- [crash-12: `--accept-loss` could not start on a full disk that was a little behind the cold tier](crash-12-accept-loss-on-a-full-disk.md)
- [crash-13: a backlog of deletions starved recycling](crash-13-expiry-starved-recycling.md)
- [crash-14: the `expire_by_size` remedy stranded the old leader](crash-14-remedy-stranded-the-old-leader.md)
- [crash-15: a store that was full at the upgrade never had room again](crash-15-a-store-that-was-full-at-the-upgrade.md)
- [crash-17: a disk that was full in another way stopped its node](crash-17-full-in-other-ways.md)
- [crash-25: the store's object `history` had no checksum](crash-25-the-stores-history-had-no-checksum.md)
- [crash-92: a rename or a start that found no room stopped its node](crash-92-a-rename-or-a-start-without-room.md)
- [crash-105: a misdirected write passed for another cluster's ballot](crash-105-a-stray-slot-passed-for-a-ballot.md)
- [crash-256: a rehearsed restore stopped every real voter](crash-256-a-drill-stopped-the-real-voters.md)
- [crash-257: no service started while the cold store was down](crash-257-a-service-needed-the-cold-store-to-start.md)
- [crash-258: `member add` stopped a majority, if the nodes' `lanes` differed](crash-258-member-add-stopped-voters.md)
- [crash-259: an expired file that could not be opened stopped its node](crash-259-an-expired-file-stopped-its-node.md)
- [crash-260: a backlog with large outputs filled a service's heap](crash-260-a-backlog-filled-a-services-heap.md)
- [crash-261: one broker's Logon with a reset stopped the whole FIX gateway](crash-261-a-fix-reset-stopped-the-gateway.md)
- [crash-262: commands damaged the files that they rewrote](crash-262-commands-damaged-their-files.md)
- [crash-263: a service failed to start while other copies pruned its snapshots](crash-263-a-service-start-raced-pruning.md)
- [crash-264: a member with an ID of 8 or more refused its own folder](crash-264-a-high-id-refused-its-folder.md)
- [crash-265: `dev` ended in an internal error if an added member led](crash-265-dev-knew-only-the-founders.md)
- [crash-405: a copy under another account could not read shared snapshots](crash-405-snapshots-were-private.md)
- [crash-406: a service could not start while its outputs' cluster had one node up](crash-406-one-node-of-the-outputs-stopped-a-start.md)
- [crash-525: a file `*.aside` that could not be opened stopped its node](crash-525-an-aside-file-could-not-be-opened.md)
- [crash-571: an idle service's start ignored a newer upload](crash-571-a-start-ignored-a-newer-upload.md)
- [access-1: replayed datagrams between nodes were believed](access-1-replayed-datagrams.md)
- [access-2: one publish key ran leader after leader out of heap](access-2-client-ids-filled-the-heap.md)
- [access-3: a publisher over shared memory could stop a node, or rewrite its stream](access-3-publishers-could-write-shared-memory.md)
- [access-4: requests to the metrics port cost elections, and blocked `/ready`](access-4-metrics-port-had-no-bounds.md)
- [access-5: one key could lock the others out](access-5-one-key-locked-others-out.md)
- [access-6: a revoked key read from a node that was cut off, or was never told](access-6-revoked-keys-got-back-in.md)
- [access-7: a revoked relay key read on, and could feed a false stream](access-7-a-relays-key-derived-all-readers.md)
- [access-8: guesses at a SoupBinTCP password were not limited](access-8-password-guesses-had-no-limit.md)
- [access-9: an overheard SoupBinTCP login can be used again](access-9-soup-password-in-the-clear.md)
- [access-10: a leaked nodes' key meant a new cluster](access-10-nodes-key-could-not-be-changed.md)
- [access-85: a revocation that timed out was not noted in `revoked-keys`](access-85-a-revocation-was-not-noted.md)
- [access-249: one FIX broker's password opened any other's session](access-249-one-fix-password-opened-any-session.md)
- [access-250: the FIX gateway logged passwords](access-250-the-fix-gateway-logged-passwords.md)
- [access-251: during a change of the nodes' key, `key revoke` left a key's other ID working](access-251-revoke-missed-an-id.md)
- [access-252: a relay went on serving a retired key](access-252-a-relay-served-a-retired-key.md)
- [access-253: a `publish-subscribe` key for one client read every client's messages](access-253-a-role-read-everything.md)
- [access-254: `restore` took a forged backup that a revoked reader had signed](access-254-a-revoked-reader-forged-a-backup.md)
- [access-255: with a named AWS profile missing, the nodes used the host's role](access-255-a-missing-profile-fell-to-the-hosts-role.md)
- [access-423: a session that a relay had moved between its threads outlived its retired key](access-423-a-moved-reader-outlived-its-key.md)
- [access-424: `key revoke` succeeded beside an old `issued-keys`, and the renewed key worked](access-424-revoke-trusted-an-old-register.md)
- [access-425: a rewritten key lost its ACL, and was opened to its group](access-425-a-rewritten-key-lost-its-acl.md)
- [access-547: a relay with a smaller `segment` than the nodes' missed earlier revocations](access-547-a-relay-with-small-segments-missed-revocations.md)
- [hang-1: one slow disk kept a majority from electing a leader, or from keeping one](hang-1-one-slow-disk.md)
- [hang-2: a leader that served nobody led for ever](hang-2-leader-that-served-nobody.md)
- [hang-3: readers waited for ever](hang-3-source-that-supplies-nothing.md)
- [hang-4: the link's controller starved readers on idle links](hang-4-the-link-starved-readers.md)
- [hang-5: a new `mtu` or `session_window` stranded running clients](hang-5-ends-disagreed-on-sizes.md)
- [hang-6: two relays that named each other froze the stream](hang-6-ring-of-relays.md)
- [hang-7: a search never ended](hang-7-searches-never-ended.md)
- [hang-8: publishers on far or thin links stopped for good, and a backlog waited out one timeout after another](hang-8-far-and-thin-links.md)
- [hang-9: one long message ended every SoupBinTCP reader, and hung clients were never dropped](hang-9-soup-sessions-ended-or-never-did.md)
- [hang-10: replays that the link held back kept a feed's slots](hang-10-replays-kept-their-slots.md)
- [hang-11: lowering `disk_budget` stopped all commits](hang-11-lower-budget-stopped-commits.md)
- [hang-12: once the temporary folder had been swept, no node could read S3](hang-12-s3-socket-swept.md)
- [hang-14: one retry that met a hung store blocked its client's retries from the disk](hang-14-hung-look-up-blocked-later-retries.md)
- [hang-15: while a folder store hung, SIGTERM left a node half stopped for 20 s](hang-15-hung-store-half-stopped-a-node.md)
- [hang-16: a subscriber that was drained only now and then got nothing](hang-16-periodic-reader-starved.md)
- [hang-17: subscriptions that waited on virtual threads stopped every other virtual thread](hang-17-virtual-threads-starved.md)
- [hang-18: the example engine published nothing until its 200th order](hang-18-engine-withheld-its-trades.md)
- [hang-19: S3 settings that were given as Java properties did not reach a node's client](hang-19-s3-properties-did-not-reach-nodes.md)
- [hang-20: a dead relay in a time namespace stayed current](hang-20-lease-by-another-clock.md)
- [hang-21: retries of old numbers stopped the leader for full collections](hang-21-retries-forced-full-collections.md)
- [hang-22: a relay dropped a SoupBinTCP publisher that was taking its answers](hang-22-soup-dropped-a-slow-publisher.md)
- [hang-23: a majority in good standing stopped publishing for a store's outage](hang-23-needless-wait-for-the-store.md)
- [hang-24: founders went back and forth between two histories](hang-24-founders-went-back-and-forth.md)
- [hang-25: a moment without file descriptors ended a subscription](hang-25-no-descriptors-ended-a-subscription.md)
- [hang-26: another host's clock looked like a queue](hang-26-another-clock-looked-like-a-queue.md)
- [hang-27: a full leader offered the lead only to a follower whose disk hung](hang-27-hung-successor-asked-for-ever.md)
- [hang-28: one node's slow path to the store throttled the whole cluster](hang-28-slow-uploader-held-the-cluster.md)
- [hang-29: a catch-up stayed with a slow source](hang-29-catch-up-stayed-with-a-slow-source.md)
- [hang-30: a node whose disk hung named a start that only it still had](hang-30-a-hung-node-named-the-start.md)
- [hang-31: once a lane's inbox socket was deleted, no new publisher got shared memory](hang-31-deleted-inbox.md)
- [hang-32: a node that had set its log aside took its own seals for signs of damage](hang-32-seal-of-a-log-set-aside.md)
- [hang-33: readers waited for ever at damage in the only copy](hang-33-a-damaged-last-copy-held-readers.md)
- [hang-34: `verify --cluster` waited 9 s for each segment that expired before it was stored](hang-34-verify-waited-for-what-had-expired.md)
- [hang-35: a reader that could reach only a relay waited in silence once that had moved on](hang-35-only-a-relay-in-reach.md)
- [hang-36: with jumbo frames, a path that lost full datagrams kept its leader and its readers](hang-36-repairs-trickled-under-jumbo-frames.md)
- [hang-37: a thread that waited in a Subscription could not be interrupted](hang-37-subscription-ignored-interrupts.md)
- [hang-38: after a cleaner had emptied the shared-memory folder, no new subscriber got shared memory](hang-38-deleted-stream-file.md)
- [hang-39: a twin that was catching up kept another's old number from being looked up](hang-39-twins-shared-one-look-up.md)
- [hang-40: the example in Publisher's Javadoc spun for ever once it was fenced](hang-40-an-example-spun-once-fenced.md)
- [hang-41: a full leader stayed, though a majority had room](hang-41-a-full-leader-stayed.md)
- [hang-42: a node that heard no peer kept the upload lease](hang-42-a-deaf-node-kept-the-upload-lease.md)
- [hang-43: `sub --to TIME` never ended for a distant client on a quiet stream](hang-43-to-time-never-ended-far-away.md)
- [hang-45: a catch-up never ends on a disk that is no faster than the stream](hang-45-a-disk-slower-than-the-stream.md)
- [hang-46: a torn block of seals ended sealing and expiry for good](hang-46-a-torn-block-of-seals.md)
- [hang-47: a relay that has seen a loss accepted does not follow a cluster that is formatted again](hang-47-a-relay-kept-a-later-history.md)
- [hang-65: one claim from a fast clock made every later store unusable](hang-65-a-claim-from-a-fast-clock.md)
- [hang-75: a fresh copy had nothing to copy](hang-75-a-fresh-copy-with-nothing-to-copy.md)
- [hang-76: the upload lease went to a node that was cut off](hang-76-the-lease-went-to-a-node-that-was-cut-off.md)
- [hang-77: a roll call that could not be read](hang-77-an-unreadable-roll-call.md)
- [hang-78: clocks that were ahead for a moment stopped expiry](hang-78-a-step-ahead-stopped-expiry.md)
- [hang-80: a distant subscriber that needs its relay never finished a replay](hang-80-a-distant-relay-seemed-silent.md)
- [hang-85: `Kestrel.close` could deadlock with a publisher, and a second call returned early](hang-85-close-held-a-monitor.md)
- [hang-86: a new `shared_memory` stranded a publisher that insists on shared memory](hang-86-a-new-shared-memory-folder.md)
- [hang-87: a client looked for a node's shared memory under the first address of its name](hang-87-shared-memory-under-a-names-first-address.md)
- [hang-91: disks without inodes passed for a lost majority](hang-91-no-inodes-was-no-majority.md)
- [hang-93: one garbled read at a start was taken for damage](hang-93-one-garbled-read-at-a-start.md)
- [hang-94: disks that take no write pass for a lost majority](hang-94-a-disk-that-takes-no-write.md)
- [hang-95: beside a node that was vouched for, five nodes admitted nobody while one was down](hang-95-vouched-nodes-admitted-nobody.md)
- [hang-99: subscribers waited in silence after the cluster was formatted again](hang-99-subscribers-outlived-their-cluster.md)
- [hang-100: without inodes, the log took the last file that the seals could have had](hang-100-the-seals-were-left-no-file.md)
- [hang-102: a wrong seal on the last copy left no way on but to cut the log](hang-102-a-wrong-seal-on-the-last-copy.md)
- [hang-106: every node overwrote the seals that it could not read](hang-106-unreadable-seals-were-overwritten.md)
- [hang-120: a second `Kestrel.close` could wait for good](hang-120-a-second-close-waited-for-good.md)
- [hang-121: a running reader never said that its key was no longer accepted](hang-121-a-running-reader-hid-a-bad-key.md)
- [hang-122: a moment's shortage of threads ended a loop for good](hang-122-one-thread-too-few.md)
- [hang-130: an old backup's files left its node no room](hang-130-old-files-left-no-room.md)
- [hang-140: a gateway that could not open its socket kept a descriptor](hang-140-a-failed-gateway-kept-a-descriptor.md)
- [hang-141: a follower that copied afresh stopped short of its leader's end](hang-141-a-fresh-copy-stopped-short.md)
- [hang-190: a restarted node's rehearsal held the last descriptors for good](hang-190-a-rehearsal-held-the-last-descriptors.md)
- [hang-266: after the founders were replaced, a running program could open nothing new](hang-266-a-program-forgot-the-members.md)
- [hang-267: after a restore, running clients kept a lost list of members](hang-267-clients-kept-a-lost-list.md)
- [hang-268: new founders took in an earlier stream's members or store](hang-268-founders-took-an-earlier-streams-members.md)
- [hang-269: one hung store of two stopped every cold replay](hang-269-a-hung-store-stopped-every-replay.md)
- [hang-270: one object that could not be opened silently stopped the cold scrub](hang-270-one-object-stopped-the-scrub.md)
- [hang-271: a holder that had lost its mount kept the lease](hang-271-a-holder-without-its-mount-kept-the-lease.md)
- [hang-272: after a store was lost, no `seal` succeeded](hang-272-seal-waited-for-a-hole.md)
- [hang-272: a hole stopped a first `backup`, and `restore`](hang-272-a-hole-stopped-backups-and-restores.md)
- [hang-273: a credentials file that appeared after the start was never read](hang-273-late-credentials-were-never-read.md)
- [hang-274: with no cold tier, a new distant standby never outran expiry](hang-274-a-distant-copy-never-outran-expiry.md)
- [hang-275: after full disks, a busy service published nothing for a minute](hang-275-each-offer-walked-the-resends.md)
- [hang-276: a service whose old outputs had expired hung, or was called divergent](hang-276-a-service-waited-for-expired-outputs.md)
- [hang-277: after an accepted loss a service went on, and its timers stopped](hang-277-a-service-outlived-a-loss.md)
- [hang-278: a request for the time was dropped if its gateway started in an outage](hang-278-a-time-request-was-dropped.md)
- [hang-279: a reader with no source was never told](hang-279-a-reader-with-no-source-was-not-told.md)
- [hang-280: gateways stayed with a relay that could not reach the leader](hang-280-gateways-stayed-with-a-mute-relay.md)
- [hang-281: readers stayed with, or returned to, a relay that supplied nothing](hang-281-readers-stayed-with-a-mute-relay.md)
- [hang-282: a publisher that was revoked while cut off never ended](hang-282-a-revoked-publisher-never-ended.md)
- [hang-283: `sub --to TIME` with a filter did not end](hang-283-a-filtered-sub-did-not-end.md)
- [hang-403: one exception from `onAlert` ended a service's uploads for good](hang-403-an-alert-that-threw-ended-uploads.md)
- [hang-404: a handler that threw also withheld the outputs of earlier inputs](hang-404-a-throwing-handler-withheld-earlier-outputs.md)
- [hang-407: a service did not follow the host names of its outputs' cluster](hang-407-a-service-ignored-its-outputs-names.md)
- [hang-408: a bucket that hung kept a service from starting](hang-408-a-hung-bucket-held-a-services-start.md)
- [hang-417: after a repeated restore, `status` said to discard the only whole copy](hang-417-status-said-to-discard-the-backup.md)
- [hang-418: a SoupBinTCP publisher's name was taken for a reader's](hang-418-a-publisher-was-taken-for-a-reader.md)
- [hang-419: a replay taught a whole program the members of an earlier day](hang-419-a-replay-taught-old-members.md)
- [hang-427: after a `format`, a relay kept the earlier stream's members](hang-427-a-relay-kept-old-members.md)
- [hang-432: a running standby was dropped at a restore](hang-432-a-running-standby-was-dropped.md)
- [hang-433: the last founder found no added voter once it was formatted again](hang-433-a-formatted-founder-found-no-added-voter.md)
- [hang-442: new IDs with only a cold tier waited for the lost founders](hang-442-new-ids-waited-for-the-lost-founders.md)
- [hang-443: a lost history's list of members kept the cluster from leading](hang-443-a-lost-historys-list-stopped-the-leader.md)
- [hang-500: a client with nothing open learned no members](hang-500-an-idle-client-learned-no-members.md)
- [hang-501: a relay kept the members that restored snapshots never had](hang-501-a-relay-kept-members-after-a-restore.md)
- [hang-502: a gateway that only asked for the time was not told of an accepted loss](hang-502-a-time-request-outlived-a-loss.md)
- [hang-503: after a loss of every byte, gateways were not told of a `format`](hang-503-a-stream-without-an-id-hid-a-format.md)
- [hang-526: an index that could not be read held up the cold scrub, untold](hang-526-an-unreadable-index-held-the-scrub.md)
- [hang-531: a silent voter was awaited for what it did not keep](hang-531-a-silent-voter-was-awaited-in-vain.md)
- [hang-561: an `onAlert` that blocked withheld a service's outputs](hang-561-a-slow-alert-withheld-outputs.md)
- [hang-562: a checked exception from a handler withheld the outputs of earlier inputs](hang-562-a-checked-exception-withheld-outputs.md)
- [hang-566: a copy that only compares waited silently for expired outputs](hang-566-a-comparing-copy-waited-for-expired-outputs.md)
- [hang-567: a service with a slow handler published nothing after a burst](hang-567-a-slow-service-published-nothing.md)
- [hang-568: a service that could read but not publish said nothing](hang-568-a-service-that-could-not-publish-was-silent.md)
- [hang-569: a folder of snapshots that hung raised no alert, and held up `join`](hang-569-a-hung-snapshot-folder-was-silent.md)
- [hang-654: a reader waited untold for a member that was down](hang-654-a-reader-waited-untold-for-its-start.md)
- [hang-655: a relay that could not serve gave no reason, or a wrong one](hang-655-a-relay-gave-no-true-reason.md)
- [hang-656: a running program can be left knowing no member](hang-656-a-program-knows-no-member.md)
- [hang-657: a subscription that nobody read hid new members](hang-657-an-unread-subscription-hid-new-members.md)
- [hang-658: a relay with a larger `segment` than the nodes' never started](hang-658-a-relay-with-large-segments-never-started.md)
- [hang-144: a forged longest log held the cluster up](hang-144-a-forged-longest-log-held-the-cluster.md)
- [hang-614: two formatted founders found no added voter](hang-614-two-formatted-founders-found-no-added-voter.md)
- [hang-615: a new member inherited a removed one's size limit](hang-615-a-new-member-inherited-a-size-limit.md)
- [slow-1: on thin links, readers raise the publishers' p99 by more than half](slow-1-readers-raise-the-p99.md)
- [slow-3: on a saturated disk, publishers wait for seconds while a node catches up](slow-3-a-catch-up-on-a-saturated-disk.md)
- [slow-4: at peak, small envelopes could keep the sequencer behind for seconds](slow-4-small-envelopes-kept-the-sequencer-behind.md)
- [slow-13: syncs that stall for another cause starve replays](slow-13-stalled-syncs-starve-replays.md)
- [slow-402: replays get unequal turns](slow-402-replays-get-unequal-turns.md)
- [slow-601: lost repairs hid a full link](slow-601-lost-repairs-hid-a-full-link.md)
- [other-284: a leader whose clock had gained wrote markers without end](other-284-a-drifting-leader-wrote-markers.md)
- [other-285: an idle forwarding relay had a healthy leader voted out](other-285-an-idle-relay-unseated-a-leader.md)
- [other-286: a fenced gateway forgot the bytes of its unknown messages](other-286-a-fenced-gateway-forgot-its-bytes.md)
- [other-287: a change of the nodes' key lifted caps](other-287-a-change-of-key-lifted-caps.md)
- [other-288: `key rotate finish` overlooked readers of shared memory](other-288-finish-overlooked-shared-memory.md)
- [other-289: `key revoke NAME` failed for every renewed key](other-289-a-renewed-key-had-no-name.md)
- [other-290: a key for a topic of 19 digits opened nothing](other-290-a-long-topic-was-misread.md)
- [other-291: under a small cap, messages failed with "no majority"](other-291-a-small-cap-failed-messages.md)
- [other-292: once every disk had been replaced, `backup` needed access to the cold store](other-292-backup-needed-the-store.md)
- [other-293: voters never repaired from a standby](other-293-no-repair-from-a-standby.md)
- [other-294: a replaced gateway's resume code fenced a later holder](other-294-a-resume-code-fenced-a-later-holder.md)
- [other-295: after a loss, an operator could not read without a majority](other-295-no-reading-without-a-majority-after-a-loss.md)
- [other-296: a legal hold on a segment's index did not keep its data](other-296-a-hold-on-an-index-lost-its-data.md)
- [other-297: a standby writes to the cold store](other-297-a-standby-writes-to-the-store.md)
- [other-298: two steps for a lost site were refused as written](other-298-steps-for-a-lost-site-were-refused.md)
- [other-299: the Python reader printed `None` for each filtered message](other-299-python-printed-none.md)
- [other-430: one FIX broker's backlog got another disconnected](other-430-a-busy-fix-broker-disconnected-another.md)
- [other-436: `expire` waited for a slow member](other-436-expire-waited-for-a-slow-member.md)
- [other-492: no first backup beside a standby that kept more](other-492-no-backup-beside-a-standby-that-keeps-more.md)
- [other-496: `umask 177` kept commands from writing their files](other-496-a-strict-umask-blocked-key-files.md)
- [other-527: a failed write left its draft in a folder store](other-527-a-failed-write-left-its-draft.md)
- [other-528: a backup did not put back its record of the history](other-528-a-backup-did-not-put-back-its-history.md)
- [other-533: a stop of five nodes warned falsely](other-533-a-whole-stop-warned-falsely.md)
- [other-545: a polling publisher that found no room to open gave no reason](other-545-a-refused-publisher-gave-no-reason.md)
- [other-546: a distant client took 2 MiB more for each new session](other-546-each-wide-session-took-more-memory.md)
- [other-553: `Via.UDP` went through a relay's shared memory](other-553-udp-goes-through-the-relay.md)
- [other-564: a runner with `snapshotEvery(0)` and a store alerted falsely](other-564-a-false-alert-of-old-snapshots.md)
- [other-565: the FIX gateway rejected an order with SecurityType=CS](other-565-fix-rejected-common-stock.md)
- [other-570: a copy that was promoted after a long trial took no snapshots](other-570-a-promoted-copy-took-no-snapshots.md)
- [other-590: a cap ended when the key's old ID was retired](other-590-a-cap-ended-with-the-old-id.md)
- [other-602: the last alert died with its service](other-602-the-last-alert-died-with-its-service.md)
- [slow-720: a change of leader in an overload timed messages out](slow-720-a-new-leader-undid-every-cut.md)
- [slow-721: gateways that joined an overload starved the others](slow-721-one-burst-earned-the-next.md)
- [hang-820: after a cut, a connection with many gateways was not served for over a minute](hang-820-lost-answers-stalled-a-shared-connection.md)
- [hang-880: after a cut, a distant connection spent a round trip on each of its gateways](hang-880-a-round-trip-for-each-gateway.md)
- [hang-881: after a cut, a distant connection spends a look-up on each of its twins](hang-881-a-look-up-for-each-twin.md)
- [wrong-821: a gateway that closed while it moved to its relay was reported as silent](wrong-821-a-close-during-a-move-was-silent.md)
- [slow-822: restarting a forwarding relay in an overload timed messages out](slow-822-a-relays-restart-undid-every-cut.md)
- [other-843: about one simulated run in 7,000 failed](other-843-the-simulators-failing-seeds.md)
- [wrong-870: after clocks had drifted, distant subscribers are told early that they are behind](wrong-870-drift-made-distant-readers-early.md)
- [wrong-871: a clock that loses time can still make a notice early](wrong-871-a-clock-that-lost-time-between-answers.md)
- [wrong-975: a live gateway was called silent behind a full socket](wrong-975-silent-behind-a-full-socket.md)
- [slow-790: expiry waits for a copy that cannot be made](slow-790-expiry-waited-for-a-hopeless-copy.md)
- [other-653: gateways that had ended kept their share of a connection's room](other-653-ended-gateways-kept-their-room.md)
- [other-722: a file in another encoding was refused without the reason](other-722-an-encoding-was-not-named.md)
- [loss-723: a refused start armed a left-over flag again](loss-723-a-refused-start-armed-a-left-over-flag.md)
- [loss-617: a second restore gave up an absent node](loss-617-a-second-restore-gave-up-an-absent-node.md)
- [loss-619: `last-loss` did not make a restore wait for an absent node](loss-619-last-loss-did-not-make-a-restore-wait.md)
- [loss-620: completing a founding gave up an absent founder](loss-620-completing-a-founding-gave-up-an-absent-founder.md)
- [loss-730: completing a founding gave up a node that had joined later](loss-730-completing-a-founding-gave-up-a-latecomer.md)
- [loss-731: a refused start with `--moved` cleared a copy's mark](loss-731-a-refused-start-cleared-a-copys-mark.md)
- [loss-850: a cluster with a cold tier never wrote `last-loss`](loss-850-a-cold-tier-kept-last-loss-from-being-written.md)
- [other-851: two refusals each advised the state that the other refuses](other-851-two-refusals-advised-each-other.md)
- [loss-852: a start with `--moved` that failed late still cleared a copy's mark](loss-852-a-failed-start-cleared-a-copys-mark.md)
- [other-842: `status` advised an `--accept-loss` that the node would not act on](other-842-status-advised-a-flag-that-waits.md)
- [loss-732: `last-loss` was ignored with a cold tier](loss-732-last-loss-was-ignored-with-a-cold-tier.md)
- [hang-724: a restored folder called the flag left over](hang-724-a-restored-folder-called-the-flag-left-over.md)
- [hang-618: a voter that was only behind marked its disk as lost](hang-618-a-lagging-voter-marked-its-disk.md)
- [hang-633: a damaged segment in a larger disk's log was never mended](hang-633-salvage-missed-a-larger-disk.md)
- [hang-634: a restored node waited for ever for empty peers of the last release](hang-634-a-restore-waited-for-older-peers.md)
- [slow-17: a stall passed for a full link](slow-17-a-stall-passed-for-a-full-link.md)
- [slow-690: the backlog of a stalled write starved a standby's copy](slow-690-a-stalls-backlog-starved-a-standby.md)
- [other-670: a renewed key's old ID could set its cap, but not lift it](other-670-an-old-id-lifted-no-cap.md)
- [crash-671: a snapshot that could not be downloaded hid the older ones](crash-671-a-failed-download-hid-older-snapshots.md)
- [other-672: a slow handler was blamed on the cluster](other-672-a-slow-handler-was-blamed-on-the-cluster.md)
- [other-673: a service got a gateway's advice after an accepted loss](other-673-a-service-got-a-gateways-advice.md)
- [slow-692: reordering passed for a queue](slow-692-reordering-passed-for-a-queue.md)
- [hang-776: the FIX gateway waited for a cluster without a word](hang-776-the-fix-gateway-waited-in-silence.md)
- [wrong-775: the report of a malformed FIX order named a ClOrdID that it only quoted](wrong-775-a-report-named-a-quoted-clordid.md)
- [hang-774: a FIX order that could not be parsed held up its session for good](hang-774-an-unparsable-order-wedged-its-session.md)
- [access-771: forged rejections stopped a service's copy](access-771-forged-rejections-stopped-a-service.md)
- [other-773: messages that a key's cap held back were told that there was no majority](other-773-a-cap-was-blamed-on-the-majority.md)
- [other-772: a failed take-over took a live gateway out of its connection's count](other-772-a-failed-take-over-hid-a-live-gateway.md)
- [wrong-770: a kept FIX Reject was reported against an order that had been entered](wrong-770-a-kept-reject-named-an-entered-order.md)
- [wrong-660: a reordered close was reported as silence](wrong-660-a-reordered-close-was-silent.md)
- [hang-661: a far gateway behind a NAT never opened](hang-661-a-far-gateway-behind-a-nat.md)
- [other-674: caps that nobody needed filled their table](other-674-needless-caps-filled-the-table.md)
- [crash-675: a service's copy that started on a full cluster stopped](crash-675-a-service-died-on-a-full-cluster.md)
- [hang-810: a service that was refused its client ID retried for ever](hang-810-a-service-waited-on-a-full-client-table.md)
- [other-811: a service that waited for its outputs used a whole core](other-811-a-waiting-service-used-a-core.md)
- [other-616: a removed node left its stream in shared memory](other-616-a-removed-node-left-its-stream.md)
- [hang-691: reordering passed for loss](hang-691-reordering-passed-for-loss.md)
- [wrong-725: a source that was cut off made a filtered reader level](wrong-725-a-cut-off-source-made-a-reader-level.md)
- [wrong-860: an answer from before a pause made a subscriber level](wrong-860-an-old-answer-made-a-reader-level.md)
- [wrong-861: the end of a cut-off relay's memory made a subscriber level](wrong-861-a-cut-off-relays-end-made-a-reader-level.md)
- [hang-862: a service that could not reach the leader fired no timer, and said nothing](hang-862-an-overdue-timer-raised-no-alert.md)
- [other-863: on a new stream, SoupBinTCP relays of two releases reject each other's session names](other-863-two-releases-name-a-session-differently.md)
- [hang-841: a FIX message whose header could not be read cut its session at each resend](hang-841-an-unreadable-fix-header-cut-its-session.md)
- [loss-840: a rollback that was proven to one voter was forgotten at its restart](loss-840-one-voters-proof-is-forgotten.md)
- [loss-844: an order that old copies were given deleted the true stream's messages](loss-844-a-forks-order-deleted-the-true-stream.md)
- [slow-845: a leader's first commit hid an overload](slow-845-a-first-commit-hid-an-overload.md)
- [wrong-848: a message that was on its way during a sleep came with no notice](wrong-848-a-sleep-passed-for-another-clock.md)
- [wrong-849: a rehearsal on an old store switched off `last-loss`](wrong-849-a-drill-voided-last-loss.md)
- [other-846: a UDP subscriber that made one poll per tick was never told that it had caught up](other-846-a-timed-poller-never-caught-up.md)
- [hang-847: a service whose handlers took over 10 s each published nothing until its backlog ended](hang-847-a-very-slow-service-published-nothing.md)
- [slow-693: a lossy link keeps a distant standby behind](slow-693-a-lossy-link-keeps-a-standby-behind.md)
- [wrong-853: rot in an unsealed segment holds an order of expiry up](wrong-853-rot-holds-an-order-up.md)
- [loss-854: a running node takes the seals and the order of old copies](loss-854-a-running-node-takes-a-forks-order.md)
- [loss-883: a fork's order deletes what a true node has set aside](loss-883-a-fork-expires-what-a-true-node-set-aside.md)
- [other-884: a store that had just been added counted as down](other-884-a-claimed-store-counted-as-down.md)
- [hang-886: one key's filters took all the room](hang-886-one-keys-filters-took-all-the-room.md)
- [hang-887: a sweep put off the news of an expiry](hang-887-a-sweep-put-off-the-news-of-an-expiry.md)
- [other-888: a starved reader was told nothing](other-888-a-starved-reader-was-told-nothing.md)
- [other-930: an upgraded node serves what the earlier release had expired](other-930-an-earlier-releases-order.md)
- [hang-931: a slow boot clock prolonged the wait for a step of the clocks](hang-931-a-slow-boot-clock-prolonged-a-hold.md)
- [hang-932: a mount went while a store was given its identity](hang-932-a-mount-went-while-a-store-was-adopted.md)
- [loss-990: a fork's order deleted objects that only the true stream had](loss-990-a-fork-expired-the-true-streams-objects.md)
- [hang-933: a node's grace hid the stream's start](hang-933-a-grace-hid-the-start.md)
- [wrong-934: three notices of falling behind that no question's delay explained](wrong-934-early-notices.md)
- [wrong-960: a copy published the output of a lost input](wrong-960-an-output-of-a-lost-input.md)
- [wrong-982: a kept output took the number of an output on its way](wrong-982-a-kept-output-took-a-number-in-flight.md)
- [loss-1003: held segments were deleted once the bucket's policy stopped showing locks](loss-1003-a-withdrawn-right-hid-a-hold.md)
- [loss-1004: a node whose clock was ahead deleted a segment whose lock had not ended](loss-1004-a-fast-clock-ended-a-lock.md)
- [wrong-1017: a member that another thread closed skipped an event](wrong-1017-a-closed-member-skipped-an-event.md)
- [hang-1063: one handler's exception silenced its group](hang-1063-one-handler-silenced-its-group.md)
- [loss-1002: after a restore from the cold tier, a service had no usable snapshot](loss-1002-snapshots-were-kept-by-count.md)
- [wrong-1011: `verify --backup` passed a backup from which its service could not start](wrong-1011-a-backup-that-no-service-could-use.md)
- [hang-1060: a stopping leader left before a rebooted node counted](hang-1060-a-node-left-before-the-copier-counted.md)
- [other-1095: `seal` exited 0 though its head was not written](other-1095-output-that-was-not-written.md)
- [hang-1061: one restored follower stopped a cluster in the middle of an upgrade](hang-1061-a-restored-follower-stopped-an-upgrade.md)
- [access-1048: a restored cluster later admitted programs that do not encrypt](access-1048-a-restored-cluster-forgot-to-encrypt.md)
- [loss-1001: replacing a standby that kept more than the voters dropped unexpired messages](loss-1001-nobody-copied-from-a-standby.md)
- [wrong-1010: after a restart, replays and backups left out what a running node kept](wrong-1010-the-start-passed-a-returning-node.md)
- [other-1096: `--expired=keep` brought nothing back, and broke replays from the start](other-1096-keep-moved-the-start-across-a-gap.md)
- [wrong-1020 and wrong-1025: an `OutputReader` skipped the first answers, and blamed the log](wrong-1020-a-live-reader-skipped-the-first-answers.md)
- [wrong-1021 and hang-1081: a FIX connection's waits had no deadline](wrong-1021-an-order-traded-after-the-close.md)
- [hang-1065: six slow members were never set aside](hang-1065-equally-slow-members-stayed.md)
- [hang-1066: a distant group starved while members came and went](hang-1066-a-distant-group-starved-on-changes.md)
- [hang-1067: a member waited without end behind a neighbour's replay](hang-1067-a-member-waited-behind-a-stuck-replay.md)
- [hang-1068: sixteen stuck searches kept all other joiners out, untold](hang-1068-sixteen-stuck-searches-kept-all-out.md)
- [hang-1069: a member that moved without a majority was shut out](hang-1069-a-moved-member-had-no-pass.md)
- [wrong-1024: a filtered reader that had read everything ended as expired](wrong-1024-a-level-reader-ended-as-expired.md)
- [wrong-1019: a starved relay's readers were untold for four election timeouts](wrong-1019-a-notice-waited-for-the-lease.md)
- [other-888: a replay whose long datagrams vanished was never told](other-888-a-replay-was-never-told.md)
- [wrong-1012: a gateway that woke from a hang displaced the successor that had resumed it](wrong-1012-a-woken-gateway-displaced-its-successor.md)
- [wrong-1013: a dead C program's opening fenced the standby that had taken over](wrong-1013-a-dead-programs-opening-fenced-its-standby.md)
- [wrong-1014: a rightful resume failed when its answer was lost](wrong-1014-a-rightful-resume-failed.md)
- [wrong-1015: a relay's restart cancelled the orders of its live C gateways](wrong-1015-a-relays-restart-cancelled-live-orders.md)
- [wrong-1027: a C twin of an earlier stream published in the new one](wrong-1027-a-c-twin-went-on-in-another-stream.md)
- [crash-1054: C twins on a full cluster ended their relay](crash-1054-c-twins-on-a-full-cluster-ended-their-relay.md)
- [hang-1071: a C gateway never recovered from a timeout, an old retry or a cap](hang-1071-a-c-gateway-never-recovered.md)
- [hang-1072: a C program that had changed its folder, ended `main` or locked its memory never resumed](hang-1072-a-confined-c-program-never-resumed.md)
- [crash-1057: under `ulimit -f`, opening a C handle killed the program](crash-1057-a-c-opening-killed-its-program.md)
- [other-1102: the C library did not link with musl](other-1102-the-c-library-did-not-link-with-musl.md)
- [crash-1050: distant filtered readers ended their relay, or every node in turn](crash-1050-distant-filtered-readers-filled-the-heap.md)
- [crash-1051: twenty slow replays ended a relay that was 6 ms from the nodes](crash-1051-slow-replays-ended-a-distant-relay.md)
- [crash-1056 and slow-1093: large filters took a table for each thread, or a search for each message](crash-1056-wide-ranges-ended-a-relay-with-many-threads.md)
- [other-1092: a sending thread took up to 1.7 GiB for a crowd of filtered readers](other-1092-a-crowds-marks-took-a-gigabyte.md)
- [access-1045: no key could be revoked while gateways had every place](access-1045-a-full-cluster-could-not-revoke.md)
- [hang-1062: a relay's own subscribers kept it out of the nodes](hang-1062-a-restarted-relay-found-no-place.md)
- [crash-1055: a node with 1.6 million segment files could not start](crash-1055-a-long-archive-filled-the-heap.md)
- [crash-1053: one old retry that waited made a busy client run out of heap](crash-1053-one-retry-filled-the-heap.md)
- [wrong-1016: a fenced gateway's first retry was unknown, though the stream had the number](wrong-1016-an-ended-gateways-retry-was-unknown.md)
- [hang-1070: after one slow look-up, a gateway's old retries all timed out](hang-1070-old-retries-never-recovered.md)
- [wrong-1023: on a full cluster, requests for the time used up the room for departures](wrong-1023-time-requests-used-up-the-reserve.md)
- [crash-1052: with a small `mtu`, no node could be restarted](crash-1052-a-small-mtu-left-out-the-version.md)
- [hang-1310: `status` called a follower healthy while its disk hung](hang-1310-status-passed-a-follower-whose-disk-hung.md)
- [hang-1078: a subscriber that polled every 8 s lost its relay for good](hang-1078-a-slow-poller-lost-its-relay.md)
- [other-1094: subscribers did not find their host's relay](other-1094-subscribers-passed-their-relay-by.md)
- [other-1101: a gateway that a twin of the same `Kestrel` had displaced did not end](other-1101-a-displaced-gateway-did-not-end.md)
- [wrong-1314: `Kestrel.resume` of a twin's holder was told that it was fenced](wrong-1314-a-resumed-twin-was-told-it-was-fenced.md)
- [wrong-1318: a Java twin resumed in a new stream](wrong-1318-a-java-twin-resumed-in-another-stream.md)
- [hang-991: one lost index kept every expired object in the store](hang-991-a-gap-stopped-all-cold-expiry.md)
- [hang-1079: one replaced node held cold expiry up for 10 s for each segment of a gap](hang-1079-cold-expiry-crawled-over-a-gap.md)
- [hang-1220: a returning node waited for ever at damage in what only the leader kept](hang-1220-a-copy-waited-at-a-damaged-last-copy.md)
- [wrong-1319: with many `terms`, expired messages were still served, and went into new backups](wrong-1319-expired-messages-stayed-in-memory.md)
- [other-1221: while the store had objects and no identity, every node grew by 300 MiB a minute](other-1221-a-store-without-identity-filled-the-memory.md)
- [wrong-1311: a SoupBinTCP replay was told that it had caught up](wrong-1311-a-soup-replay-was-told-it-had-caught-up.md)
- [wrong-1312: messages that came by a sweep passed for fresh](wrong-1312-swept-messages-passed-for-fresh.md)
- [wrong-1313: a replay's lag dropped to nothing between two datagrams](wrong-1313-a-replays-lag-dropped-to-nothing.md)
- [wrong-1315: a C subscriber from the next number skipped events](wrong-1315-a-c-subscriber-from-a-number-skipped-events.md)
- [hang-1073: C sessions locked others out of their relay](hang-1073-c-sessions-locked-a-relay.md)
- [hang-1064: one accepted message stopped every SoupBinTCP reader, or both MoldUDP64 lines](hang-1064-one-message-stopped-readers-and-lines.md)
- [access-1040: a revoked relay went on serving over SoupBinTCP and C](access-1040-a-revoked-relay-went-on-serving.md)
- [access-1041: after `format`, every revoked key worked again](access-1041-format-let-revoked-keys-back-in.md)
- [access-1042: a C program read the whole stream with a key that it had made itself](access-1042-a-home-made-key-read-through-c.md)
- [hang-1370: without a majority, an admin's C subscriber could not start](hang-1370-an-admins-c-subscriber-waited-for-a-leader.md)
- [access-1043: a recorded order to expire deleted messages when it was sent again](access-1043-a-recorded-order-expired-messages.md)
- [access-1044: `key revoke` reported success for an ID that was never issued](access-1044-a-mistyped-id-was-a-success.md)
- [access-1046: whoever could write one object in the cold store revoked any key](access-1046-the-store-revoked-any-key.md)
- [access-1047: in a user namespace, the C library passed its key to a stranger's socket](access-1047-an-unmapped-id-passed-for-ones-own.md)
- [other-1097: `key rotate finish` overlooked a paused gateway, and locked it out](other-1097-finish-overlooked-a-paused-gateway.md)
- [wrong-1018: a slow reader that logged in for a feed's next message was never told](wrong-1018-a-slow-feed-reader-was-never-told.md)
- [hang-1076: a MoldUDP64 receiver that did not hear the line was never answered](hang-1076-a-mold-request-was-never-answered.md)
- [hang-1077: nobody could start at a quiet feed's end while the cold store was down](hang-1077-a-quiet-feed-needed-the-cold-store.md)
- [slow-1316: a dead SoupBinTCP publisher's orders stand for 15 s, whatever `gateway_timeout` is](slow-1316-a-dead-soup-publisher-is-reported-late.md)
- [hang-1317: after a second accepted loss, no copy of a service can replay past the outputs that it kept at the first](hang-1317-a-second-loss-stops-a-sound-service.md)
- [hang-1320: after a power loss that one added member's host does not survive, the cluster can never have three voters again](hang-1320-a-dead-host-cannot-be-replaced.md)
- [other-1321: after a restore, a member's ID is given again, and its first holder never stops](other-1321-a-restore-gives-a-members-id-again.md)
- [wrong-1322: `verify` passes a new store that is still empty, and then reads nothing of the old one either](wrong-1322-verify-passes-an-unfilled-store.md)
- [wrong-1323: `verify` passes a cold store from which the sealed end cannot be restored](wrong-1323-verify-passes-a-rotted-signature.md)
- [wrong-1324: `verify` calls the cold tier intact, though one of its two stores is empty](wrong-1324-verify-overlooks-a-store.md)
- [slow-1340: on some seeds, sweeps miss the times that their tests first asked for](slow-1340-sweeps-miss-their-times.md)
- [slow-1380: a group's members were told one after another that the same bytes are missing](slow-1380-a-group-learned-twice-what-is-missing.md)
- [hang-1360 and other-1361: the highest `max_sessions` left no room for filters, and 0.3.0's heap was refused](hang-1360-the-highest-max-sessions-left-no-room-for-filters.md)
- [loss-1355: with a gap in the cold store, expiry passed a legal hold](loss-1355-a-gap-let-expiry-pass-a-hold.md)
- [wrong-1350: an `OutputReader` from `LIVE` repeated old outputs after a reboot](wrong-1350-a-live-reader-repeated-old-outputs.md)
- [wrong-1351: a new subscriber on a sound cluster was told that it had lost its source](wrong-1351-a-new-subscriber-was-told-of-a-loss.md)
- [other-1352: a dead relay's file let a live start with `Via.SHM` read over UDP](other-1352-a-dead-relay-let-a-live-start-use-udp.md)
- [wrong-1365: after an outage, a woken SoupBinTCP publisher displaced a successor that had sent heartbeats](wrong-1365-a-soup-successor-stayed-unheard.md)
- [wrong-1366: a C gateway whose messages had been rolled back was told only that it was fenced](wrong-1366-a-c-gateway-was-not-told-of-a-rollback.md)
- [hang-1381: a node that died just after the raise held up every replay from the start](hang-1381-a-limit-from-before-the-raise.md)
