# hang-661: a far gateway behind a NAT never opened

**Found by** an independent check.

**How it showed.** With two lanes, 6 of 21 gateways could not publish within 10 s. They were 190 ms away, behind a NAT that gives each destination port its own source port.

**Cause.** A cookie is good for one address, so the assigned lane challenged again. The second cookie got only what was left of the first one's time.
At round trips above about 160 ms the client could give up just before the `Welcome` came, and was sent to the same lane again.

**Fix.** Each new cookie gets its own time.

**Test.** `AcceptorTest.farClientGetsInAtItsFirstAttemptThoughItIsChallengedAgainAtAnotherAddress`, for round trips up to a second.

**Cost.** None is known. The fix is in the client, so older clients still have the bug.
