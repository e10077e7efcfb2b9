# Encrypted datagrams

**Problem.** Orders crossed the network in the clear, under a tag of our own that nobody outside had reviewed ([datagram-tags.md](datagram-tags.md)). That rules out a cloud or a second site.
AES-GCM mends both, but it brings a rule that the old tag did not have: one key and one nonce, used twice, give the key away. All nodes share one key, tools have no session, and disks are restored from backups.
[docs/wire.md](../docs/internals/wire.md#encryption) has the result, and [choosing-a-cipher.md](choosing-a-cipher.md) the costs.

## Nonces

| option, for senders that share a secret | verdict |
|---|---|
| A counter on disk | A restored or copied disk brings it back. Tools have no disk. |
| A random 48-bit start, which fits the header | Two lives of a thread overlap with a chance of 2<sup>-22</sup> after 2<sup>26</sup> datagrams each. |
| A random 96-bit nonce in each datagram | 12 more bytes on each `Replicate`, a draw for each, and a limit of 2<sup>32</sup> datagrams for the whole cluster. |
| A handshake for each pair of threads | A node would wait for a peer's answer to change a key, and a tool would need two more round trips. |
| SIV from HMAC and AES-CTR | It needs no nonce, but it would be a mode of our own again, and SHA-256 costs 1.2 µs a datagram. |
| **A random 64-bit salt in the key, and a random 46-bit start** | Built. Two threads meet only if their salts are equal and their ranges overlap. Between nodes the salt takes the place of the trailer's number, so no size changed. |

A session's secret is new, so its numbers start at 0. That rests on two facts, which `AcceptorTest` holds: a client makes one session for each attempt, whatever `Welcome`s it gets, and a server that has forgotten a session draws a new nonce for a replayed `Hello`.
The simulator records every pair of key and nonce in its world, under all of its faults.

**Key changes.** QUIC sends one bit of key phase, and so must wait for an acknowledgment before the next change. The header had 48 free bits, so the whole packet number travels, and its high part names the key.
Nothing waits, and a receiver that has missed any number of changes needs no state. A limit of 2<sup>23</sup> datagrams is RFC 9001's for the largest size. A larger limit for small datagrams would be safe too, but with this one a
replicator at the peak changes its key every 20 s, so the path is never cold. In the simulator each salted sender starts within 4,096 datagrams of a change.

**Handshakes stay readable,** under an HMAC. A node must read the grant to find the key, relays route tickets without one, and a stranger's `Hello` should cost no state. They hold nothing of the stream.

**No forward secrecy.** X25519 would cost about 0.3 ms a handshake, or over a core-second for 4,000 gateways, and would have to move off the lanes. Whoever later steals a key can read what was recorded under it.

## The upgrade

| option | verdict |
|---|---|
| Encrypt from the raise on | Every session must switch, or shake hands again, at one moment, under load. |
| **Encrypt whenever both ends can, and refuse the rest from the raise on** | Built. Nothing is stored, so a node can still go back, and the raise changes nothing for new programs. A multicast group is readable only while an older relay is in it. |

A first plan opened every exchange under the old tag, which would have kept that tag for good. A second fell back to it after silence, which lets anyone who can delay a datagram read a tool's request. So the copy that silence draws is blank, and only an authentic answer brings full ones.

A node refuses the old tag once the record is *appended*, not once it is committed. After a restart, a node knows the commit only when there is a leader, and the gap would have been a window. If the record is cut again, the node goes on refusing until it restarts, which errs on the safe side.
The price is that an older subscriber over UDP no longer reads up to the record: it is told to upgrade, a little before.

A backup may be from before the raise. New programs encrypt at any version, so the only question is whether older ones get back in. `restore` marks the folder so that they do not, unless it is given `--allow-unencrypted`.

## The independent check of the design

It was held against RFC 9001 and WireGuard before it was built.

| point | answer |
|---|---|
| Shared secrets have no direction in their derivation. What stops a reflection? | The type and the sender's ID are associated data. A request and its answer have different types, and no node is its own peer (`EncryptedClusterTest`). A session has a secret for each direction. Salts come from `SecureRandom`. |
| Can a key be installed twice, as in KRACK? | See above. A class cannot tell that two equal secrets were derived apart, so the simulator's check stands in for the wished-for constructor. |
| A late member of a group could be fed old datagrams. | Accepted: the invitation now has the next packet number. |
| A revoked relay keeps the group's key until the next sweep. | That was harmless while the stream was readable anyway. The sender now looks before each turn. A retired root restarts the node, which draws a new key. |
| A forger chooses salts and generations. | It gets one spare slot. A key is kept only after a tag has verified. Replay windows are by sender and challenge, not by key, so evicting a key resets none. |
| OpenSSL writes plain text before it checks the tag. | Into a buffer of the wire's own, which is read only after the tag. Every call's result is checked, and the library is tested against a known answer when it is loaded. |
| A recorded `Welcome` of version 8 | It is bound to the session's random ID and attempt. But a holder of `node.key` that runs the old release could still give a fresh client a readable session: that key's holder is trusted. |

## What went with it

A busy relay hashed the stream once for all readers ([sharing-a-datagrams-digest.md](sharing-a-datagrams-digest.md)). Each reader's datagram must now be encrypted anyway, so that is gone, but for the check of an older relay's tags.
One key for all of a relay's readers, with a tag for each, would save the encryption. Every revocation would then have to reach thousands of readers, and each would pay for SHA-256.

## The simulator's timing

We expected many timing tests to move. With the same sizes for all but tools' and archives' exchanges, and salts from a stream of their own, none of the quick tier's 2,713 did on its default seed.
On all seeds one did: `FairShareTest.theLinkStaysFullAndGatewaysBelowTheirShareWaitForThreeCommitsAtMost` was slow on 3 of its 16, where 2 are allowed. Its links are full, and the nodes' accounts are 8 bytes longer. On 112 seeds it was slow on 4 before and 9 after, which looked like a cost.
On 400 it was slow on 17 before and 17 after. The slow figure is mostly the wait of a gateway behind a runaway on its own connection (slow-2), whose tail lies near the limit. At that rate any change that moves timing has a chance of 3% to fail the test.
