# hang-774: a FIX order that could not be parsed held up its session for good

**Found by** an independent check. Release 0.2.0 has it too.

**How it showed.** An order had EncodedText without its length. It got no Reject, and a later cancel no answer. The session stayed logged on, so its resting order traded.

**Cause.** The gateway took every message that QuickFIX/J could not parse for one that was garbled on the wire, and asked for it again. Each resend had the same fault.

**Fix.** A message with a right CheckSum is what its sender meant. It is replaced by its bare header (`UnparsableMessage`), which is counted and rejected like any other malformed message.

**Not taken.** `RejectGarbledMessage=Y` also rejects what really was garbled, and skips the session's queue of later messages.

**Test.** `FixSessionIT.ordersThatCannotBeParsedAreRejectedAndHoldNothingUp`.

**Cost.** None. The Reject names no tag; the gateway's log has the parser's reason.
