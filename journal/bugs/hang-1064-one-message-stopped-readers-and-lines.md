# hang-1064: one accepted message stopped every SoupBinTCP reader, or both MoldUDP64 lines

**Found** by an independent check, in three cases.

- A broker published 65,535 bytes, or 65,528 on its topic. Each SoupBinTCP reader got `oversize N` at every reconnection, and never another client's later message.
- A feed's client published 1,451 bytes. Both lines sent End of Session, and nothing more until their relays were restarted.
- A line whose relay was down at that moment went on under the ended session's name, and never answered a request for the message.

**Cause.** The log took messages that its own readers could not carry, and the end of a session was known only to a line that had seen it.

**Fix.** From version 10 a new message has at most 65,526 bytes. A line sends a long message alone, in a datagram of up to 65,507 bytes. A message that is empty or longer still
ends the session, and the line goes on at the next number under a name that every relay computes alike. [The design](../messages-that-do-not-fit.md) has the options.

**Tests.** `LongMessageTest`, `UnusualMessageTest`, `MoldIT.multicastLinesOutliveLossARelayALeaderAndAnyMessage` with Nassau's client, and `ServiceIT.outputMayFillAMessageThoughAGatewaysMayNot`.
The third case needs a message that ends a session, so it was run with an empty one.

**Cost.** Ten bytes of the limit, or two with a topic; `bench --bytes 64KiB` is refused too. The sequencer's inner loop has one more comparison. A reply to a request of 20 bytes can now have 65,507.
A line that starts reads up to a million old messages, and waits for that for up to 2 s.

**What is left.**

- A message of over 65,526 bytes can still get in from a service, or from a twin that makes no check of its own, as one of 0.3.0 does not. It ends a SoupBinTCP session with `oversize N`, as one from before the raise does.
  So does an empty message on a feed without trailers. The reader must log in at N + 1.
- A line that starts does not find an end that is more than a million messages or 10 s of reading back, or that has expired. It then has the name of the feed's first session, unlike a line that kept running, until a request meets that end.
  Numbers and bytes are the same under both names, and either line answers both.
- A gateway of 0.3.0 is told that the cluster has no room. If its long message had timed out or been resent, it resends that until it is restarted.
