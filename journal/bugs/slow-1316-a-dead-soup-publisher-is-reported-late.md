# slow-1316: a dead SoupBinTCP publisher's orders stand for 15 s, whatever `gateway_timeout` is

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** An ordinary fault. A publisher's host dies or its process hangs, so that its connection stays open and nothing more comes, not even heartbeats.

**How it showed.** 2 of 2: no `silent`, and `closed` after 15.1 s. The control is a C gateway at the same relay that stops polling, and is `silent` after 3.0 s.

**Cause,** with the lines of 2acda214. The session's `Kestrel` (SoupServer.java:269) reports presence from its own thread, whatever the client does, until the read times out (Link.java:35 and 62). The C host stops reporting when its program stops (chost/Publishing.java:29).
By reading, a session that has ended in an error keeps its gateway open and present for up to ten minutes more, while its client sends heartbeats (Conversation.java:41).

**The fix that the check proposes.** Report presence only while the client has been heard from within about a heartbeat and a half, or while the relay itself is not reading it. Close the gateway before the parting wait.

**Test.** [Its case](../../verification/known-issues/bugs/dead-soup-publisher-is-reported-late.py) is expected to fail.
