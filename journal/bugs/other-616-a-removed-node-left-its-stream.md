# other-616: a removed node left its stream in shared memory

**Found by** following an independent check's lead, on real processes.

**How it showed.** After `member remove`, the node's `.stream` file stayed, with all its term buffers, until the host was rebooted.

**Cause.** A node that stops by itself halts, and leaves that file to its next process. A removed node has none.

**Fix.** It unlinks the file first. Its witness and its empty sockets stay.

**Test.** `TakeOverTest.removedNodeLeavesNoStreamInSharedMemory`. A first try at a test in `MembersIT` passed without the fix, for a reason that was not traced, and was dropped.

**Cost.** None.
