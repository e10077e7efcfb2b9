# crash-1053: one old retry that waited made a busy client run out of heap

**Symptom.** An independent check had one gateway of a `Kestrel` retry a message that the cold store could not supply for 5 s. Another published 300,000 messages a second. With a heap of 96 MB, the process ran out of memory in 3 runs of 3.

**Cause.** `GatewayWorker` keeps all gateways' messages in the order of their deadlines, and freed them only from the head. Every message that was settled behind the waiting one stayed, with its future and its outcome. Its credit had been given back, so nothing pushed back.

**Fix.** `DeadlineQueue` is an intrusive list, and `PendingMessage.settle` unlinks the message. Deadlines for each gateway would have cost a walk of all gateways in every cycle, or a heap of them.
The client's other queues were read for the same mistake. `OutcomeQueue` pushes back at 262,144 entries, `LateAnswers` is a ring, and the outbox and the kept messages are bounded in bytes.

**Cost.** Two references in each `PendingMessage`, in place of a slot in an array, and no new allocation. The polling API is untouched.

**Test.** `OldRetryTest.messagesThatAreSettledBehindAWaitingRetryAreFreedAtOnce`.
