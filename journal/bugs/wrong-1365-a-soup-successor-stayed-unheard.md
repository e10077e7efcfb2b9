# wrong-1365: after an outage, a woken SoupBinTCP publisher displaced a successor that had sent heartbeats

**Found by** [an independent check](../check-of-the-publishing-fixes.md) of the fix of wrong-1012. Release 0.3.0 did the same with no outage.

**How it showed.** A successor logged in with its predecessor's name, and sent its first heartbeat during 8 s without a majority. It sent more for 5 s of a sound cluster, and lost its connection. The predecessor woke, was given the newer name, and got a stale order in. The successor was told that it was fenced.

**Cause.** The first heartbeat starts the resume that confirms a session in the log. A gateway stops asking for its client ID once its timeout has passed, so that it fences nobody later, and only a message asks again. So the session stayed unheard.

**Fix.** A program's own resume can displace nobody else, so it has no deadline. Waiting for the opening at each heartbeat was rejected, as heartbeats would queue up before the session's messages.

**Test.** `ResumeTest.sameProgramsResumeOutlastsAnOutageButAStandbysDoesNot`.

**Left.** A successor is still unheard if its connection ends before the outage does, or if the cluster has no room for the fence. Nothing can be logged then.
