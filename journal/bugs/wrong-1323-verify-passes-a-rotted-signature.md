# wrong-1323: `verify` passes a cold store from which the sealed end cannot be restored

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** Rare. One bit flips in the signature at the end of a piece in `tails/`, and the site is lost before a node reads that piece again, which it does hourly and for a `seal`.

**How it showed.** 2 of 2 runs, and once in another set-up. `verify --head` passes. `restore` then says that the position is "damaged or missing", even with the seal's head and `--trust-unsigned`.
It advises giving up that piece and all that follows, though every message in it is sound and the head proves so. In the control the bit is in the piece's messages, and `verify` fails too.

**Cause,** with the lines of 2acda214. A signed piece has a MAC in its digest's place, and no checksum of its trailer. `verify` has no signer (`ClusterAudit`), so `StoredTail.isIntact` (`StoredTail.java:309`) only checks that the trailer is *not* the digest.
`restore` always reads with a signer, and takes a wrong MAC under its own key for damage (`StoredTail.java:314`), before `--head` or `--trust-unsigned` has a say.

**The fix that the check proposes.** End a piece with a checksum, as a signed index has. Let a head of the very end, or `--trust-unsigned`, take a piece whose batches are sound.

**Test.** [Its case](../../verification/known-issues/bugs/verify-passes-a-rotted-signature.py) is expected to fail.
