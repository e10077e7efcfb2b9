# loss-23: a backup could be restored only once

**Found by** an independent check, which restored one backup twice with `--accept-loss` and a cold tier. 9013643 has it too.

**How it showed.** The second time, the node called the folder given up, and advised an empty one. That lost the unfinished segment: 512 of 560 messages.

**Cause.** A start with the flag refused every log of an earlier history than the store's, even the one from which that history was founded.

**Fix.** Such a folder is taken into the store's history if its log holds nothing that was given up (`History.sharedEnd`). Otherwise the node says where to cut it, and what an empty folder would cost.

**Test.** The three tests of backups in `AcceptLossKeepsTest`. **Cost.** None.
