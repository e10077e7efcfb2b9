# An independent check of backups, upgrades and keys

The check read the new code against its documents, and wrote a test for each doubt before changing anything. Each fault below has a test that failed first.

## What was found

| fault | what the test saw | cause | fix |
|---|---|---|---|
| `seal` of an idle stream did not look at the store | It printed a head after the pieces had been deleted, and the restore had 0 of 30 messages. | Any node's memory of an earlier upload met the request. The existing test published one more message first, which hid that. | A node reports how far, and how long ago, it last checked for a request. The tool takes only a check that began after it asked. |
| `seal` returned while a store was still being filled | The restore from that store failed for a missing segment. | After `claim-store --empty`, new uploads succeed at once, and older segments follow through the survey. | The claim leaves `unfilled/mark`. A check passes only without the mark, or once a whole survey under that claim has found nothing to copy. |
| `claim-store --empty` gave up a stream with no full segment | With one store of two lost, the restore had 0 of 6 sealed messages. | Only segments counted as a stream, so the claim reset the sound store's identity and deleted its histories. | Pieces count too, for `format` as well. |
| Two uploaders with different keys deleted a piece | The slower one's read-back failed, upon which it deletes the piece. | During `key rotate switch`, the other node's signature looked like damage. | The read-back takes another key's piece by its checksums, as a restore does. |
| Old pieces stayed while the stream was busy | They were still there after 30 s of backlog, and so could outlive an `expire`. | Only an upload of the tail deleted them, and that waits for every full segment. | After 20 s of backlog, the lease's holder deletes them. |
| A relay that stated a long round trip had no repair budget | 145 MB of repairs in a second, where a reader gets under 3 MiB. | The pace was meant to limit them, but it applies only beyond the congestion window. | Such a relay earns repairs by its progress, as any reader does. It may only save up more. |
| `key revoke` of a renewed key left the holder in | It printed "Revoked", and the holder published with its other ID. | The manual asked for two revocations, but the command gave no hint. | `key renew` notes the pair in `issued-keys`, and `key revoke` withdraws both. |
| `key renew` ignored two kinds of revocation | It renewed a key whose revocation had timed out, and one whose new ID was revoked. | It asked the leader about the old ID only. | It also asks about the new ID, and reads `revoked-keys`. |
| `key rotate` said "accept only this node.key" while a node was silent | That sentence is the procedure's last check. | A node that runs on the old key alone cannot answer the new one. | It now names that possibility instead. |

**Options for the store that is being filled.** The tool could list every store itself, but its host may not reach them, and a full archive has 20 million names. A flag in the identity would have nodes
rewrite that object, in a race with claims. The mark costs one read for each `seal`, and nothing otherwise. Its price is that no day can be sealed until a new store is full.

## What held

A backup that spans a change of `node.key` restores under a third key, with and without a cold tier, and its first head is confirmed. By reading, no way was found for a restore to reuse a position or to skip its verification,
for a changed message to keep a head, or for the old root to open anything after `key rotate finish`.

## Changed tests

- `CursorTest`, `LaterFormatTest`, `LaterVersionTest`, `KeyFileTest`, `OperatorToolsIT`, `ArchiveIT` and the drills of `StoreIdentityTest` are as strict as before. `DisasterIT` and `ListOfStoresIT` are stricter.
- `SendWindowTest` had lost its upper bound on the bytes in flight, and has one again. The first 4 MiB are no longer paced, by design.
- `SecondSiteTest` keeps its limits and the far link's loss. It no longer has loss between the voters at the same time.
- In `ops/drill`, moving a check out of the timed span lost nothing. But the wait for "no remark" had been put before the leader's crash, so the crash missed the very moment that may explain the wait of 2.6 s.
  The wait now comes only before the next planned restart. The drill prints its longest waits without bounding them.
  It has since passed whole, in one run on four shared cores, with the next release's jar. The change of keys had waits of 217 and 404 ms at most, so the 2.6 s did not return, and its cause is still only a guess.
- This check changed one fault test: `claimOnOneHostsBareMountPointOutdatesNothing` lists what a claim leaves in a store, and that now includes the mark.

## Not tried, or left

- Bursty loss on a long path, and a leader killed just after the switch with full segments, were not run. Restores and take-overs across `raise-version` have since got `RecoveryAfterRaiseIT`.
- With over 256 capped keys, `key renew` runs out of places. It now stops there, with the count of files left and the remedy, which `KeyChangesIT` follows to the end.
  We did not double the table, as checkpoints would have to take that room from the clients' table. Nor does `key renew` move the cap, which would leave a running gateway uncapped.
- A forged piece that names another key was restored with a warning. It has [since been refused](unsigned-restores.md).
