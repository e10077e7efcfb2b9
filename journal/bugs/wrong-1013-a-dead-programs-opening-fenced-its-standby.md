# wrong-1013: a dead C program's opening fenced the standby that had taken over

**Found by** an independent check.

**How it showed.** A C program called to open at a frozen relay, and was killed. A standby opened a second later. The relay woke, carried the old opening out, and fenced the standby.

**Cause.** The relay dated the opening from when it began it, and took a region that it had just found for one that had just been polled.

**Fix.** The hello says when the program called, and the opening counts from then. Nothing is opened until the program has polled again. For a library of 0.3.0, the opening counts from the region's last poll before the relay took it.

**Test.** `CGatewayIT.openingThatWaitedAtAFrozenRelayFencesNoLaterOneWhetherItsProgramLivesOrNot`.

**Cost.** An opening waits up to 10 ms for that poll, while its handshakes go on.
