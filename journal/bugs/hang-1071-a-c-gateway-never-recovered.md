# hang-1071: a C gateway never recovered from a timeout, an old retry or a cap

**Found by** an independent check.

**How it showed.** After a timeout and a refusal, `kestrel_next_seq` never went back. After one retry that needed an absent cold store, every later message was unknown. Under a cap, a gateway accepted 31 s of messages, and all timed out.

**Cause.** The library had the deadlines and the relay had the publisher, so the Java client's rules for timeouts and credit reached neither.

**Fix.** The relay reads each offer's deadline. It keeps a message that has timed out until it is in, gives up a lone gateway's old retry, and shows the credit. See [the decision](../only-the-relay-decides.md).

**Test.** `BothClientsIT`, which runs each scenario against a Java and a C gateway.

**Cost.** An offer reads one more cache line, which the relay writes only when the credit changes. A library of 0.3.0 gains all but the credit.
