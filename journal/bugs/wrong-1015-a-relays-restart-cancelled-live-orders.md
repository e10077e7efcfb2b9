# wrong-1015: a relay's restart cancelled the orders of its live C gateways

**Found by** an independent check.

**How it showed.** Each resume of a C gateway was an `opened` event, on which an engine cancels. A relay that was stopped also removed the socket of the relay that had replaced it, after which any short pause made gateways resume.

**Cause.** Every fence was an event. A listener removed its name when it closed, whoever had the name by then.

**Fix.** From version 10, the fence of the same program's resume has a flag, and is no event. Older records lack the flag, so a service's replay is unchanged. The C socket is never removed: a check of its inode first would still race.

**Test.** `ResumeTest.sameProgramsResumeIsNoEventFromTheRaiseOnButAStandbysIs`, and `CGatewayIT.relayIsReplacedWithNoEventOfItsGatewaysAndLeavesItsSuccessorsSocket`.

**Cost.** Such a fence has 8 more bytes. A stopped relay leaves its socket behind, as a killed one always has. Before the raise, a resume is still an event, since readers of 0.3.0 would show it and the copies of a service must agree.
