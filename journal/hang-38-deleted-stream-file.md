# hang-38: after a cleaner has emptied the shared-memory folder, no new subscriber gets shared memory (open)

**Found by** an independent check of 3303f0c2.

**How it shows.** A new subscriber that insists on shared memory gets nothing, and others use UDP, until the node or relay is restarted.

**Cause.** `SharedStream` makes its file once. The file is the node's term buffers, which every thread has mapped, and an unlinked file cannot be linked again. No fix has been tried.

**Test.** The case `swept-stream-not-remade`, which is expected to fail.
