# wrong-504: a peer's folder got past `last-loss`

**Found by** an independent check. 2467017b has it too.

**How it showed.** At a second loss, messages that the first had given up came back, if another node than their holder had the flag.

**Cause.** Only the node with the flag knows `last-loss`, and it checked a peer once that had echoed its nonce. The peer could see the offer a tick earlier, and found the history at once.

**Fix.** The offer is made to each peer by itself, and not to one whose announced log fails the check. The echoed nonce ties it to that log.

**Test.** `LastLossTest.suchAFolderFoundsNoHistoryOnAnOfferThatWasMadeBeforeItCame`.

**Cost.** None.
