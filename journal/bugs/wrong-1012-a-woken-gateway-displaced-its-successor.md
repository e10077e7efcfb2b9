# wrong-1012: a gateway that woke from a hang displaced the successor that had resumed it

**Found by** an independent check.

**How it showed.** A C gateway stopped polling, and a Java standby resumed its holder and published. The C program woke, was told that it had resumed, and got a stale order in. A SoupBinTCP publisher did the same to a successor that had logged in with its session's name.

**Cause.** Two resumes of one holder looked alike. The C relay and the SoupBinTCP login both took any resume that was one generation on for their own, whose answer had been lost.

**Fix.** A resume's token has a nonce, and the leader says whether the fence has it. A SoupBinTCP session is confirmed in the log by its client's first packet, and the name before it gets the newer one only if it has ended unheard. See [the decision](../a-resume-has-an-identity.md).

**Test.** `ResumeTest.programThatWakesDisplacesNoSuccessor`, `CClientIT.gatewayThatWakesDisplacesNoStandbyThatHasResumedIt`, `BothClientsIT.retryIsSequencedOtherBytesAreRefusedAndAStandbysResumeEndsIt`, `SoupBinTcpIT.aClientThatWakesGetsNoNameOfASuccessorThatHasBeenHeardOrIsStillConnected`, and the model's `pub-adopted-fence` and `login-*`.

**Cost.** The first message after a SoupBinTCP login by name waits for one more fence. A client that has lost its Login Accepted waits until that session has ended, and before the raise to version 10 it must log in with the client ID.
