# wrong-853: rot in an unsealed segment holds an order of expiry up

**Found by** an independent check of [loss-844's fix](loss-844-a-forks-order-deleted-the-true-stream.md), which causes it, on real processes.

**How it shows.** A node missed an `expire`, lost its seals, and had rot in a segment that its peers had expired. A replay from its start got 32 expired messages, and then failed as *missing*. A second `expire` mended that.

**Cause.** A peer's order counts only as far as this node's own chain of seals, which cannot pass damage that nobody can repair.

**Tried, and undone.** Such a node took its leader's whole word once its log had joined. But a log stays joined until the node restarts, whoever leads. A further check made it take the order of old copies, and 382 sound messages were deleted.
loss-844's fix stays, as that loss is worse than this.

**Test.** `ManualExpiryTest.nodeThatWasDownTakesTheOrderThoughItCannotSealPastDamageThatHasExpired`, which is expected to fail.

**Mended in 0.3.0.** The order is now in the log, so a node with room needs no seal to carry it out. The test above is an ordinary one. See [expiry in the log](../expiry-in-the-log.md).
