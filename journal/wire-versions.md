# Messages that can grow, and versions that name each other

## The problem

Up to version 6 a reader dropped every other version and ignored the sender's block length, so no field could be added without an outage. Fixes
had appended raw bytes instead: two to `Report`, an imprint and four words to `Account`, and one word to `Welcome`. A greeting with fewer setting
digests was malformed. Kinds of answer were taken modulo 19, so the third new kind would have read as `SEQUENCED`; reasons of rejection wrapped
likewise. An independent check that upgraded one follower was told "There is no leader" while the old leader ran.

## How a reader knows what it may skip

| option | verdict |
|---|---|
| A "mandatory" bit in the template ID | Covers messages, but not a field or a new value of an old field. |
| Tagged fields, each with such a bit | Gives up fixed offsets on the data path, and the generated codecs. |
| Lay out every datagram in the agreed version | An encoder for each version, and inquiries and accounts have no handshake. |
| **The oldest version that may read it, in each header** | Chosen. One comparison covers messages, fields and values. With the sender's own version it is also the handshake's range, under the tag, so no handshake message needed a field. |

The header grew from 8 to 16 bytes, of which 6 are for encryption. That is 0.54% of a 1,472-byte datagram. A packet number of 64 bits would have
made it 24; 32 low bits are enough to rebuild a nonce, as in QUIC. The effect on the highest rate was not measured.

Answers are records in a pipe and have no header, so their codes say it: 128 to 255 are optional. After an unknown mandatory answer the client cannot
tell which request the next one settles, so it believes nothing more in that session.

What each change gains by itself:

- **The sender's block length** lets a field be added. SBE's generated decoders go by the version alone, so a false header could make one read past the
  datagram. A short block is therefore copied and filled with zeros, which only an older sender's datagrams pay for.
- **Blocks start as zeros.** A field that a sender forgot used to carry bytes of the previous datagram. It costs 32 bytes of stores for a `Piece`, and `beginPadded` went.
- **Settings by tag** let a release add or drop one. A greeting is 21 bytes longer.
- **Eight slots in arrays by node,** where there were five. That first made an `Announcement` with 12 jumps 26 bytes too long for the least MTU. Its `heard`
  array was only ever read at the receiver's own slot, so it became one word, and the message is now 8 bytes shorter than before. Sixteen slots
  would have added 88 bytes to every heartbeat; a later version can append a second array.
- A `Query` was padded to 232 bytes "so that its answer is no longer", but the appended words had made that 319. Both it and `TicketRequest` now have room to spare.
- The byte by which a follower said that it knew of provisional admissions served only builds of version 6, and went with its state in `Quorum`.

## What can be known of a silent release

Released builds drop other versions without a word, so silence alone cannot be told from a dead host.

| option | verdict |
|---|---|
| Say "or it runs another version" in every timeout | True, and useless. |
| Have upgraded nodes report what they overhear | Tells nothing when only the client is new, which is the commonest case. |
| Fetch `/metrics` over TCP | Shows a live process, but not its version. |
| Speak the old `Inquiry` | Would show the old leader, but needs four old codecs. |
| **Send a `Hello` in each old version, with a wrong tag** | Chosen. Every release rejects that in its own version, and echoes the session's ID. A relay of version 6 answers with a `Referral`, which has the ID in the same place. |

That shows the version, and that the sender saw the nonce. It does not show the cluster, the role, or whether there is a leader, so `status` says "Cannot tell
which node leads, if any", and gives none of its advice about lost disks. An old node counts four malformed datagrams for each round of probes. An old
*client* cannot be told anything true, as none of its reasons of rejection is about versions; the new node logs its address instead.

Tried on real processes of 8b953cb, 9013643, 20dc3a8 and 6fb37ca6: `status`, `pub` and `sub` named versions 2, 4, 5 and 6. With 6fb37ca6, so did a reader of its
relay, `step-down`, and the logs of one and then two upgraded nodes.

**That trial found a bug which the simulated tests could not.** `sub --from live` did not fail, but waited: it had attached to the old node's shared memory,
whose version had not changed. An old reader would equally have read a new node's records. The region's version is now 3.

## Tests

`WireTest` reads longer and shorter blocks. In `LaterVersionTest` every datagram of a leader is rewritten as the next version's, with a longer block, unknown settings and
unknown answers. `OtherVersionTest` plays the releases and a future build.
