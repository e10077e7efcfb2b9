# hang-15: while a folder store hung, SIGTERM left a node half stopped for 20 s

**Found by** an independent check of 9013643, with a store that hung as a hard NFS mount does.

**How it showed.** The node stayed ready and offered itself to readers, with no thread left to read its archive, so replays failed. It then exited 1.

**Cause.** Threads were stopped and joined one after another, and those of the store came before the core and the feeds.

**Fix.** All are told to stop at once. If one has not ended after 2 s, the process says so and exits without it, which is as safe as being killed.

**Test.** `CrewTest`. **Cost.** None.
