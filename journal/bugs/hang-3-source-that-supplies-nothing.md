# hang-3: readers waited for ever

**Found by** an independent check of 9013643.

**How it showed.** A replay, a search or a node's catch-up stayed for good with a follower whose disk hung, or whose large datagrams were dropped, beside two sound nodes. A start past the end was never
refused if the source trailed a moving stream.

**Cause.** A source was judged by its offers alone, unless the reader had been live. The end was compared with the leader's newest commit position, which a source that trails never reaches.

**Fix.** `Progress` watches every reader. A source that has what is needed, or owes the answer to a search, and supplies nothing for one to two seconds, ranks below every source that has more. It
is avoided for 8 s, and twice as long each time. The patience doubles with each move in vain, so a store that is slow for all is waited for. The end is compared with the leader's first answer. The
other hangs of searches went with [wrong-3](wrong-3-missing-called-expired.md).

A relay that gets nothing for 2 s from a source that has more no longer holds the readers of its shared memory.

**Test.** `CurrentSourceTest`.

**Cost.** Readers whom no follower has given a byte for seconds now go to the leader.
