# wrong-413: `claim-store` succeeded, but left the store to the lost history

**Found** by an independent check.

**How it showed.** It was run while the nodes still copied a restored stream, and exited 0. The next restore was refused.

**Cause.** Without a confirmed leader the store keeps its owner. That is right for a claim before the nodes start, and the command did not tell the two apart.

**Fix.** It exits 1 if a node answers in a later history than the owner, and no leader is confirmed. At first it did so for an empty store too, which goes to whichever history completes the claim.

**Test.** `DisasterIT.coldTierAloneIsEnoughToGoOnFromButNotToFormatOver`.

**Cost.** None.
