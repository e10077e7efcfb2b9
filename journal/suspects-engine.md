# Suspects: services and the FIX gateway

| suspicion | what was done | outcome |
|---|---|---|
| A real initiator loses an order or a report through session ends, resets or a long outage. | Run once, with two QuickFIX/J initiators, one with daily hours and `ResetOnLogon`: 11 logons each, a close of the day, a killed gateway, and the orders' cluster down for five minutes. One order in 50 was malformed. | Held. All 34,813 orders were answered, and the 34,118 sound ones were entered once. Both sides' fills agreed. All 173 repeated reports had PossResend. |
| A Reject is lost at a reset. | Run. | [loss-560](bugs/loss-560-a-fix-reject-was-lost-at-a-reset.md) |
| A blocking `onAlert`, or a checked exception, withholds outputs. | Run. | [hang-561](bugs/hang-561-a-slow-alert-withheld-outputs.md), [hang-562](bugs/hang-562-a-checked-exception-withheld-outputs.md) |
| A twin that opens during an accepted loss carries on. | Simulated. | [wrong-563](bugs/wrong-563-a-copy-published-across-a-loss.md). A copy that first reads after the loss counts as started after it. |
| A copy that only compares waits for expired outputs. | Simulated. | [hang-566](bugs/hang-566-a-comparing-copy-waited-for-expired-outputs.md) |
| Copies that restart from an old snapshot stall. | Run once, with two copies 300,000 inputs behind, through `key rotate switch` and a killed leader. | Held: both matched every output. [hang-567](bugs/hang-567-a-slow-service-published-nothing.md) would look the same on a crowded host. |
| Lagging twins are stuck for minutes after all nodes were killed. | Run once, with three `pub --twin`, of which two were 12,000 and 200,000 messages behind, and an outage of 7 s. | Held. Within 5 s of the nodes' return, all three had the same 300,000 positions. |
| A request for a time that this leader has already met yields no new event. | Run. | True. The earlier event is in the stream, where a service reads it. A reader that starts later must ask for a later time. |
| Expiry does not wait for snapshots. | Run. | True: a copy without one refuses to start, and says why. A stated limit. |
| A snapshot has only a checksum. | Run. | True: a copy went on from an edited state. A stated limit. |
| Two services take each other's outputs. | Run. | True: they answered each other without end. A stated limit, which `inputs` avoids. |
| No input can be skipped. | Simulated, by `ServiceLimitsTest`. | True. A stated limit. |
| A failed download hides older snapshots; a slow handler causes a false alert; the advice after a loss is wrong. | Simulated. | [crash-671](bugs/crash-671-a-failed-download-hid-older-snapshots.md), [other-672](bugs/other-672-a-slow-handler-was-blamed-on-the-cluster.md), [other-673](bugs/other-673-a-service-got-a-gateways-advice.md) |
| ResetSeqNumFlag discards reports; an old resend is entered; `fix-store` grows. | Run. | All true: a cancellation was never reported, an order of 2020 was entered, and each took 630 bytes. Stated limits in [fix.md](../examples/fix.md#limits). |
| A broker can put false fills on another's topic. | Run. | Held: the copy of a fill got into the stream, but was not reported. |
| After a new `format`, the old stream's snapshots outrank the new ones. | Run, with a folder and with a store. | A copy that finds an old one refuses to start, and so writes none. One that starts while the store is away was not tried. |
