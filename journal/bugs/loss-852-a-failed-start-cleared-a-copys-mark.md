# loss-852: a start with `--moved` that failed late still cleared a copy's mark

**Found by** following a lead from [loss-731](loss-731-a-refused-start-cleared-a-copys-mark.md), on real processes.

**How it showed.** Copies of the folders were started with `--moved`, and stopped at once, as their metrics ports were taken. The originals went on.
Later the copies passed for originals with no flag, lacked 100 acknowledged messages, and used their positions again.

**Cause.** The operator's word was saved with the verdict on the disk, and much can fail after that. The fix of loss-731 had moved only one refusal ahead of it.

**Fix.** The mark stays on disk until the node hands over its workers, which is a start's last step.

**Test.** `CopiedFolderTest.copiesStayMarkedIfAStartWithMovedFailsBeforeTheNodeRuns`, and `copyThatHasRunWithMoved...` for the other side.

**Cost.** One more write of `ballot` in such a start. A node that has run with the flag, however briefly, has taken the operator's word, as before.
