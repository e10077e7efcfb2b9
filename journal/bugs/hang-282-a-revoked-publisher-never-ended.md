# hang-282: a publisher that was revoked while cut off never ended

**Found by** an independent check of 2467017b.

**How it showed.** A polling publisher was cut off until all its messages had timed out, and its key was revoked. With the link back, `offer` said `BACK_PRESSURED` for ever.

**Cause.** A connection acted on a revocation only at the moment when a request timed out.

**Fix.** It does so whenever its oldest request is past its timeout.

**Test.** `EndedGatewayTest.publisherWhoseKeyIsRevokedAfterItsMessagesHaveTimedOutEnds`.

**Cost.** None.
