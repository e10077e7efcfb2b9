# slow-1380: a group's members were told one after another that the same bytes are missing

**Found by** the simulator's runs with unequal budgets, which then stopped tying groups to one node. [An independent check](../check-of-the-keeping-fixes.md) objected to that.

**How it showed.** A member of a group that was tied to a node with a small budget was told "missing" after 6 s, where a lone reader is told after 3 s.

**Cause.** A reader that failed ended only the members that it had reached. Those in later strides had left it after `behind_after`, but those a little ahead in the same stride stayed, since they need the same bytes.
At the failure they got a new reader, which began at the start of that stride and took 3 s to learn the same. Each further position in the stride cost 3 s more.

**Fix.** One rule now says who needs what a reader lacks. Whoever is kept waiting by it also ends with it, if the nodes have said that those bytes are missing.
We did not end the rest of the segment, as expiry does: damage may cover only a part of one, and a member beyond it can still be served. The simulator ties groups to one node again.

**Test.** `GroupMissingTest.membersThatNeedTheSameMissingBytesAreToldTogether`, which failed before the fix. The other test there shows that a member beyond the missing part goes on.
The seed that first showed it was not recorded. So we searched with unequal budgets, with every such reader a group and 80% of them tied to one node.
One of about 1,200 runs that expire by size failed so on the old code. That seed passes with the fix, and so did 1,308 such runs.

**Cost.** None on a message's path. A member that was released to a reader of its own still waits for that reader's 3 s.
