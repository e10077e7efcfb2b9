# wrong-1350: an `OutputReader` from `LIVE` repeated old outputs after a reboot

**Found by** an independent check of the fix of wrong-1020, on real processes. 0.3.0 did not have it.

**How it showed.** All hosts rebooted, and a gateway made its reader three seconds before the nodes started. It was given all 200 outputs of the last burst, which were 20 s old. They could have been a day old.

**Cause.** A rebooted node understates ages, so only the stamps could show that an output was old. They were compared with the last message's, which was just as old.

**Fix.** They are compared with the last batch's. A new leader writes one before anybody learns the log's end, and stamps it with the present time. `Subscriber.lastTimeNs` is new, for this.

**What is left.** The reader cannot tell when that batch was written. If it is first polled long after the reboot, and nothing has been logged since, it still repeats the outputs that lie within its wait, and 2 s, of that batch.

**Test.** `EarlyOutputTest.liveReaderThatStartsBeforeRebootedNodesRepeatsNoOldOutput`. It failed before the fix.
