# wrong-227: a SoupBinTCP reader resumed in another stream

**Found by** an independent check of 2467017b.

**How it showed.** After `format`, a reader logged in with its saved name and number 11. It got the new stream's message 11, and never the first ten.

**Cause.** The name was made from the cluster's ID, which `format` keeps.

**Fix.** The name is made from the stream's ID, and any other is rejected with `S`. A stream that 0.2.0 or an earlier release founded keeps the cluster's name, so its readers resume across the upgrade, on old and new relays alike. To tell the two apart, new IDs are drawn below 2^48.

**Test.** `SoupNumbersIT.savedSessionIsRejectedAfterTheClusterIsFormattedAgain`, and `ReaderNameTest`.

**Cost.** A stream's ID has 48 random bits, not 63. One stream of 0.2.0 in 32,768 has so low an ID. Its readers are rejected once, and must log in with a blank session and their number. Two streams that earlier releases founded still share a name. A relay of 0.2.0 gives the cluster's name to a new stream too, so a reader that moves between it and a new relay is rejected.

**Considered, and dropped.** Rejecting every old name stops running readers at the upgrade. Accepting it in every stream leaves the bug for those readers. Renaming an existing stream breaks a move from a new relay to an old one.
