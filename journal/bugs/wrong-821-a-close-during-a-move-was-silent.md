# wrong-821: a gateway that closed while it moved to its relay was reported as silent

**Found by** an independent check, on real processes. 0.2.0 has it too.

**How it showed.** With no fault and no loss, up to 4 of 400 short-lived gateways on a relay's host got no `closed`, but `silent` 3 s later.

**Cause.** A `Hello` ends the old session a round trip before the gateway has the new one. A closing notice in that time bore the old seal, and [wrong-660's fix](wrong-660-a-reordered-close-was-silent.md) remembered only sessions that had said `Bye`.

**Fix.** `PublisherSessions.close` remembers a session however it ended, and the lane takes a closing notice from it unless its key is revoked. The gateway has sent nothing in the newer session, so no message can follow its `closed`.

**Only the last session is kept.** That can give no message a wrong outcome, as nothing but a closing notice is taken from an ended session. In the simulator, with every `Welcome` lost for 640 ms and every `Challenge` delivered,
a session was replaced twice before its gateway had either. The notice was then lost with its session, and the gateway was reported as `silent`. No message was doubled or wrongly answered.

**Test.** `MovingGatewayTest.gatewayIsReportedAsClosedAtEveryMomentOfItsMove`.

**Cost.** For a gateway timeout after a move, each `Presence` datagram's seal is checked twice.
