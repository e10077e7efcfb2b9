# An independent check of the new rules of 0.3.0

The check read each feature's diff, and then used it on real processes together with the older features. [The changed tests](tests-changed-for-0.3.0.md) have their own entry.

## What it found

**A backup that could not be restored.** A key made with `--read all --write own` may read the whole stream, so `backup` took it, and reported success. `verify --backup` called the copy intact. `restore` then refused it as perhaps forged.
A manifest names its signer's grant, from which a restore derives the key, and it has no room for the new limit on topics. Nor has a query to the nodes' archives, so `verify` with such a key said that node 0 does not answer.

| option | verdict |
|---|---|
| Put the limit in the manifest and the query. | It changes a stored format, for a key that a backup's host should not hold anyway, as it can publish. |
| Refuse such a key at once, and name the one to use. | Chosen. One check covers both verbs. `WriteTopicsIT.limitedWriterIsToldThatItCanNeitherTakeABackupNorVerify` |

**Tests that no longer met their case.** Holding a step of the clocks took the wrong timestamps out of tests of expiry, fencing and ages, which went on passing. With wrong timestamps put back, those rules still hold.

**Timers after a step back is undone.** While the clocks are behind, timestamps run at half speed, and so fall behind the true time. When the clocks are set right, timestamps make that up at once, and a timer of 10 s fired after 5.4 s.
If a leader was elected meanwhile, it takes the rest of the correction for a step forward: timestamps stayed 4 s behind, marked as uncertain. Both follow from [the design](stepped-clocks.md), and belong in the manual.

## What held, once each

| feature | tried with |
|---|---|
| A key writes only its own topics | UDP, a forwarding relay, a cluster with nodes of f74c9c26, the raise to version 9, and renewal in a change of the nodes' key. An older key kept its rights, and `key list` marked it. |
| Revocation fails closed | A retired ID without `issued-keys` failed. With it, the present ID was shut out. |
| SoupBinTCP's oversize message | Plain and timed sessions, with a whole and a limited key. An oversize message that a key may not read stayed an empty packet, and ended nothing. |
| Bookmarks | Nodes of both releases, a relay, and a swap between a limited and a whole key. After a restore the last surviving one resumed, and lost ones failed. So did an expired one. |
| Notices of falling behind | A reader, its relay or its standby paused for 1.3 s: told on every route through that one, and on no other. After 0.3 s nobody was told. |
| A gateway after a rollback of every voter | It ended as `LOST`, also through a forwarding relay, and the leader counted it. One that had lost nothing carried on. A resume from a holder that knew more failed, and a second resume from one holder fenced nobody. |
| A service after a restore | Two copies, with a timer pending in the backup: the lost snapshots were set aside, and each output and the timer came once. Timestamps were right and certain after a restore, a restart and a reboot. |
| Timers while all clocks are an hour ahead | With the leader killed, with it paused, with every node restarted, and with a standby promoted: each fired within 0.1 s of its time. With the clocks an hour behind, 4 s took 8 s. |
| The FIX gateway | A stalled log, a clock set back, and a silent trader each still cancelled. In 14 logons with a reset, among lost reports, a killed gateway and a killed leader, every fill and cancellation arrived, and none came twice without PossResend. |
| Private files | Another user found no order. Snapshots, their bookmarks and their copies in a backup had mode 600, and `fix-store` 700. |
| `sub --client --seq` | Nodes, a relay, a mixed cluster, a restore and the edge of expiry. A limited key could not look for another's number. Tied to a node of f74c9c26 by `--node`, it waited until it was stopped. |
| A start beside a cluster at version 7 | Refused with a used folder and with none. At version 8 it joined a lone restarted node of f74c9c26. |

Not tried: a snapshot's bucket on real S3, and a rolling upgrade of a running FIX gateway.
