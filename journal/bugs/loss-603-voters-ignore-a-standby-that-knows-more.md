# loss-603: rolled-back voters ignore a standby that knows more

**Found by** an independent check of the assumption "No unannounced rollback", in the simulator.

**How it showed.** Three voters on rolled-back volumes used acknowledged positions again. Their standby noticed, and died of an `IllegalStateException`.

**Cause.** After a unanimous election the cold tier is asked whether it is ahead, but no standby is.

**Fix.** None has been tried yet.

**Test.** `RollbackBesideStandbyTest`, which is expected to fail.
