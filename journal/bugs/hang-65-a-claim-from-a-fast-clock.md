# hang-65: one claim from a fast clock made every later store unusable

**Found by** an independent check.

**How it showed.** `claim-store` was once run on a machine that was a year ahead. When that store was lost, the nodes refused each newly claimed one as given up, and the disks filled.

**Cause.** Claims are ordered by the claimer's clock, and an empty store has no earlier claim to exceed.

**Fix.** The refusal names the latest claim that the node knows, and `claim-store --after` outranks that. A node cannot settle it alone: to ignore a claim from the future would let in the stores that this claim gave up.
Nor can the command rely on asking the nodes, which may be down, or have another list of members.

**Test.** `StoreIdentityTest.claimFromAFastClockIsOutrankedAsTheLogSays`.

**Cost.** One option, and a second command for the operator.

**Later.** [Claims no longer go by a clock](../store-ownership.md#claims-without-a-clock), and `--after` is gone.
