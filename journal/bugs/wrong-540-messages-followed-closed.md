# wrong-540: a gateway's messages followed its `closed` event

**Found by** an independent check.

**How it showed.** Of 150 gateways that closed with messages unanswered, up to 7 had hundreds of messages after `closed`, and were reported closed up to three times. An engine cancelled their orders, and then took new ones.

**Cause.** The notice is a datagram of its own. It overtook the session's requests that waited for the sequencer.

**Fix.** The lane forwards nothing more of a session that has closed, and the event waits until the sequencer has taken or dropped what was forwarded before.
Refusing a closed gateway's token would have been simpler, but a false notice would then end a live gateway.

**Test.** `StreamEventsTest.closingOvertakesNoMessageThatWaitsAtTheLeader`.

**Cost.** Such an event comes up to 0.2 s later. For a connection that has just changed its session, see [wrong-650](wrong-650-a-replaced-session-outlasted-closed.md).
