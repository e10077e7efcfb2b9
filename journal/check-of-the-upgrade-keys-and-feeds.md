# An independent check of the upgrade to 0.4.0, the guards on keys, and the feeds

It read the changes from 2acda214 (0.3.0) to 6ef920b4b, and then ran the unchanged programs as separate processes, on one host at a load of 125 to 200. It found one new bug, which is mended. No acknowledged message was lost or moved, and no reader got a wrong one.
Each scenario ran once, at a few thousand messages a second or less, so nothing here shows behaviour at the peak or rules out a rare race.

## What it found

- [hang-1370](bugs/hang-1370-an-admins-c-subscriber-waited-for-a-leader.md): the fix of access-1042 kept an admin's C subscriber from starting in an outage.
- A misleading warning, not mended: before the raise, a wiped node logs that a true revocation in the cold store "is ignored", as lists are not signed yet. It then learns that revocation from the log.
- A misleading error, not mended: after the raise, `expire` of 0.3.0 says that no majority confirmed its order, and not that it must be upgraded. Nothing expires.

## What held

| scenario | what was checked |
|---|---|
| Three nodes with a cold store went from 0.3.0 to 0.4.0, back, and up again, one at a time. Three steps were kills, one with a wiped disk. Then came the raise, and a killed leader. A relay changed its release three times. | All 106,222 messages were in once, in order, where they were acknowledged. The clients were a gateway, a twin and a subscriber of each release, a C gateway and subscriber built from 0.3.0, a SoupBinTCP feed reader and two MoldUDP64 lines. The older subscriber and relay stopped at the raise, and said why. Keys that either release had revoked stayed out. `verify` passed. |
| `expire` of each release against the other's nodes, and after the raise | It worked, except for the older tool after the raise, as the changelog says. |
| Messages of 65,530 bytes across the raise, from gateways and twins, and through a forwarding relay | A retry of one from before was a duplicate. A new one was refused, and took no number. A gateway of 0.3.0 was told "no room", and went on once it sent again. |
| Two lines at an MTU of 1,500, with 860 messages of 1 to 65,526 bytes | The lines' packets were identical, and none was missing. A relay that was down for two oversize messages came back under the other line's name. Requests fetched the whole feed from either line. |
| 1,618 feed logins with a blank, 0 or the next number, while nodes were killed, wiped and paused twelve times | None was rejected, and none started before what had been acknowledged. Logins were also right for a feed that was empty, quiet or wholly expired. |
| Three relays in a chain, with multicast and a C subscriber each, through a change of the nodes' key | Old and renewed keys worked in every pairing. After `finish` the reader with an old key got nothing more. |
| Revocations | A revoked relay exited, at either end of the chain, and did not start again. The relay below it went on. A revoked C subscriber was ended while idle, and could not open again. A mistyped ID gave exit code 1. A key stayed revoked through `format`, and through a restart without `revoked-keys`. |

## The tests that those changes altered

This was done by reading.

| tests | verdict |
|---|---|
| `PacketMacTest`, `DigestTagTest`, and the cases for version 8 in `AcceptorTest`, `UdpPipeTest`, `EncryptionTest`, `LostAnswersTest`, `SoupFeedIT`, `RestoreTest` and `PreviousReleaseIT` | They tested code that is gone. Altered and shortened datagrams are still tested under the cipher. |
| `EavesdropperIT`, `EncryptedClusterTest`, `PreviousReleaseIT`, `WriteTopicsIT`, `RestoreTest.oneCopyThatRejoins...`, `CClientIT.gatewayFromBeforeTheRaise...` | As strict or stricter. That an older reader gets nothing after the raise is now tested only on real processes. An older gateway now survives the raise, and the test demands that. |
| `ManualExpiryTest`, `LoggedExpiryTest`, `ReleasedClustersIT` | As strict. Without a fresh challenge, the first two's refusals would have proved nothing. |
| `ExpiryUpgradeIT.foldersOfWhichOneMissedAnOrder...` | **Weaker.** It replays from the node that missed the order only once that has carried it out, so it no longer tests withholding. Only `LoggedExpiryTest` does, in the simulator. The mixed cluster that the old test used can no longer run. |
| The audit's rule `eavesdropper_reads_nothing` | **Its control is weaker.** A plain copy shows that the pattern matches, but not that a capture would hold it. The rule still demands a capture of three times the stream, and `EavesdropperIT` keeps a true control. |
| The tests and loads that now send 65,526 bytes; `SoupBinTcpIT`, `SoupFeedIT`, `MoldIT`, `RequestServerTest`, `LineRig` | As strict for the new limit. But the simulator's, chaos's and the audit's loads no longer fill a frame of 64 KiB, which a service's output still can. |
| The case of a line that passes its session's end, now with an empty message in place of one of 1,451 bytes | As strict: it takes the same path, and its verdict is unchanged. |

## Leads that were not tried

- A C subscriber's proof stays good while the relay's end is not beyond where it was. That end goes back after an accepted loss, so a retired key might read until the stream has regained it.
- A C subscriber whose key is no admin's, and which is paused past its lease in an outage, needs a new proof to finish its replay.
- One receiver's request for old history can meet an empty or oversize message that a line's look-back missed. That ends the session for all of that line's receivers, and on that line alone.
- A long message that timed out before the raise, and is still being resent after it.
- A recorded order to expire, a forged list of revocations, and user namespaces were only read. So were slow feed readers, and lines that lose packets.
