# crash-1050: distant filtered readers ended their relay, or every node in turn

**Found by** an independent check of 2acda214.

**How it showed.** 2,000 subscribers of one topic replayed 40 MB and polled every 3 s, and their relay ran out of heap within 22 s. 3,000 that were 80 ms away and paused once ended all three nodes within 46 s.

**Cause.** A feed kept 16 bytes for each datagram on its way to a filtered reader, in arrays that doubled to 512 KiB and never shrank, and 32 KiB for the gaps of each distant one. Nothing added those up. The time until a reader's next poll counted as distance, so near readers got the same.

**Fix.** Both arrays borrow from [the process's budget](../one-budget.md), and give back when they drain or hold more than a fair share. A reader whose ledger is full is sent nothing new. A filtered reader counts as distant only once it has watched its socket in vain for an answer.

**Test.** `CrowdsIT.distantFilteredReadersThatAllStallInAReplayStayWithinTheRelaysBudget`, `SentLedgerTest` and `FilteredReaderBudgetTest`.

**Cost.** In a crowd that has taken all that is lent, a reader may have only 64 datagrams on their way, until the others have given some back. Each datagram of a filtered reader costs two more comparisons. A ledger allocates when it grows or shrinks, which a steady flow does not cause.
