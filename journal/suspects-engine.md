# Suspects: services and the FIX gateway

| suspicion | what was done | outcome |
|---|---|---|
| A real initiator loses an order or a report through session ends, resets or a long outage. | Run once, with two QuickFIX/J initiators, one with daily hours and `ResetOnLogon`: 11 logons each, a close of the day, a killed gateway, and the orders' cluster down for five minutes. One order in 50 was malformed. | Held. All 34,813 orders were answered, and the 34,118 sound ones were entered once. Both sides' fills agreed. All 173 repeated reports had PossResend. |
| A Reject is lost at a reset. | Run. | [loss-560](bugs/loss-560-a-fix-reject-was-lost-at-a-reset.md) |
| A blocking `onAlert`, or a checked exception, withholds outputs. | Run. | [hang-561](bugs/hang-561-a-slow-alert-withheld-outputs.md), [hang-562](bugs/hang-562-a-checked-exception-withheld-outputs.md) |
| A twin that opens during an accepted loss carries on. | Simulated. | [wrong-563](bugs/wrong-563-a-copy-published-across-a-loss.md). A copy that first reads after the loss counts as started after it. |
| A copy that only compares waits for expired outputs. | Simulated. | [hang-566](bugs/hang-566-a-comparing-copy-waited-for-expired-outputs.md) |
| Copies that restart from an old snapshot stall. | Read. | Not reproduced. [hang-567](bugs/hang-567-a-slow-service-published-nothing.md) would look the same on a crowded host. |
| Lagging twins are stuck for minutes after all nodes were killed. | Run once, with two `pub --twin` and an outage of 7 s. | Proves nothing: `pub` gave up at its timeout of 5 s, before the nodes were back. Still open. |
| A request for a time that this leader has already met yields no new event. | Read. | True. The earlier event is in the stream, where a service reads it. A reader that starts later must ask for a later time. |
| Retention does not wait for snapshots; a snapshot has only a checksum; no input can be skipped; two services take each other's outputs. | Read. | Stated limits, each of which needs a new feature. |
| ResetSeqNumFlag discards reports; an old resend is entered; `fix-store` grows. | Read. | Stated limits in [fix.md](../docs/fix.md#limits). |
| A broker can put false fills on another's topic. | Read. | The gateway takes results only from the engine's client ID. |
