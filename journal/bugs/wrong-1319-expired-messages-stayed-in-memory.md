# wrong-1319: with many `terms`, expired messages were still served, and went into new backups

**Found by** two independent checks.

**How it showed.** With `terms = 16`, `expire` deleted eight segments from every disk. A replay still delivered all 8,223 of their messages, and a new backup held them. A relay with that setting served them too.

**Cause.** Whatever is in the term buffers is served, and only the stream's growth dropped anything from them. The default of four terms lies within the five segments that always stay, which hid it.

**Fix.** A node, and a relay, raise the buffers' floor to the start that the log has committed. That covers every path, shared memory too, with no further check on a read. It goes by the logged start and not by the disk's, so recycling under a cold tier costs no memory.

**Test.** `StreamStartTest.whatHasExpiredIsServedFromNoNodesOrRelaysMemory`.

**Cost.** One volatile read and two comparisons in each cycle of the consensus thread, and in each of a relay's cycles that has received something.
