# hang-841: a FIX message whose header could not be read cut its session at each resend

**Found by** an independent check of [hang-774's fix](hang-774-an-unparsable-order-wedged-its-session.md), with a QuickFIX/J initiator. Release 0.2.0 fails the case too.

**How it showed.** An order with `1128=FIX.4.4` got no Reject, and its connection was closed. Each logon asked for it again and was cut again, until one reset the numbers. So it was with a message that had no MsgType.

**Cause.** That fix covered only the parser's own exception. QuickFIX/J also fails after parsing, when it looks for the type or the dictionary, and the gateway then disconnected without counting the message.
A fault in a field ahead of MsgSeqNum stops the parser with no exception, and was taken for a message without a number.

**Fix.** A message with a right CheckSum is replaced by its bare header, and so counted and rejected, however QuickFIX/J fails at it (`FixSession.passOrReject`).
That is not done once the gateway has been handed a message, so no order is both entered and rejected.

**Not taken.** `RejectMessageOnUnhandledException=Y` does not cover a missing type, and would also reject an order that had been entered.

**Test.** `FixSessionIT.messagesWhoseHeadersCannotBeReadAreRejectedAndHoldNothingUp`.

**Cost.** None. A message with no readable MsgSeqNum cannot be counted, and still ends the connection, as does one with another BeginString.
