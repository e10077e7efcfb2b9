# An independent check of the operator's tools, at 2acda214

This is the check's own report. Its scripts are not kept here, but [the bugs' notes](bugs/README.md) describe each find, and each open one has [a case](../verification/known-issues/README.md). Names such as R4 or W9 are those of the lists of promises and of known faults that the check was given.

It took 45 minutes, on unchanged programs as separate processes, with segments of 1 MiB and one lane. The host had a load of 50 to 200 on 32 cores, so nothing here speaks of speed.
**No acknowledged message was lost or moved.** Five faults were found. Each was repeated, and each case passes with `--control`.

| case | trigger | what happens |
|---|---|---|
| verify-passes-an-unfilled-store | plain | The manual's check of an added store passes while that has 0 of 39 segments. It then reads nothing of the older store either, and passes rot there. |
| expired-messages-are-served-from-memory | plain | With `terms = 16` on the nodes or a relay, expired messages are still served. From such nodes they also get into a new backup. |
| verify-overlooks-a-store | a slip | With a cluster file from before a second store was added, `verify` calls the cold tier intact while that store is empty. |
| restore-gives-a-members-id-again | fault | After a restore, a member's ID is given again, and its first holder does not stop when it returns. |
| verify-passes-a-rotted-signature | rare | `verify` passes a piece with one flipped bit in its signature. `restore` refuses it, even with the seal's head. |

The three of `verify` have one thing in common: it takes from the nodes or the cluster file what is to be checked, and exits 0 when that is less than what is kept.

## What held

**Ten random walks** through the manual's steps, of 2 to 7 minutes, under a light load of 50 messages a second and bursts of up to 12 MB. One had five voters, and three mixed 0.2.0 and 0.3.0 at each start.
106 replays from random members were compared with the acknowledgments, of which 72,816 had to be there at the ends. About half of these checks also ran `verify` with a kept head, an old retry, and any revoked keys.

- 26 accepted losses, up to nine in one stream: 8 from one surviving folder, 7 from a backup, 4 with the backup as the new store, 1 with a new empty store, 3 from the store, and 3 take-overs in the middle of an upgrade.
  They were on one host or all, with and without a reboot. One gave a removed founder its ID back. Some backups and restores were killed and run again.
- 9 replaced voters, 1 new address for a founder, 8 wiped members, 3 total power losses, and 3 changes of the nodes' key.
- 14 stores added, moved or taken out. 5 times the only store lost everything, and got its objects back from a backup.
- 5 times a standby was down through four other steps, such as an order to expire or a replaced voter.
- Four replays began before an order, each within 25 s of it, with a cold tier. That fits W10, and was not traced.

**Single trials,** once each:

- `verify` found 11 of 12 flipped, cut or removed segments of a running node. It passed one removed file, which the scrub had probably mended by then: with the scrub off it found 3 of 3. It fails while nodes wait for a loss to be accepted.
- The first segments, gone from every node, were reported, and came back from a backup as the manual says.
- A backup's damaged object, index and piece were each found, and mended by the manual's steps.
- Five kinds of key signed a backup that `restore` took; two that may not read everything were refused. A folder with `lost+found` counted as empty.
- A revocation that only `revoked-keys` had survived a power loss half a second after the loss was accepted.
- `key rotate finish` was refused for a SoupBinTCP reader's old key, and for a relay on the old `node.key`.
- The change of the nodes' key with an outage kept the stream, `seal` and `verify`.
- A head was confirmed after its segment had expired.

## Seen once, with no case

- After the change of key with an outage, `key list` shows the dead keys as `issued`, and `key cap NAME` is refused as ambiguous.
- `claim-store` with a file that lists one of two stores exits 0, and the nodes then refuse the other. `status` has no remark, while `seal` fails.
- `backup` exits 0 over a rotted object of its folder. The manual leaves that to `verify --backup`.

## By reading, not run

- A new, empty store counts as a cold tier, so `--accept-loss` only warns, and does not refuse, if `revoked-keys` is missing (`LossRecords.checkRevocations`).
- `claim-store` exits 0 and hands nothing over if no node answers within a second, as with a retired `operator.key`, which it prefers to `node.key`.
- `verify --data` does not read `*.aside` files, which may be a last copy.
- A node that was restored with `--start` and no cold tier records that part as expired, even if it then joins a cluster that keeps it. `verify` takes the furthest such record for what is owed.
- `expire` does not compare its `segment` with the nodes'.
- `key rotate` beside an outdated `node.key`, in the middle of a change, advises handing that file out.
- `backup` does not sync the parent of a folder that it has made.

Not tried: segments of 64 MiB, a real S3 service, full disks, expiry by age, `--expired=keep`, drills, services' snapshots, running subscribers through these steps, and other spellings of the operator's files, whose parsers were only read.
