# wrong-40: a SoupBinTCP login that the network had held back fenced its client's later session

**Found by** an independent check of 3303f0c2.

**How it showed.** A partition of 3 s kept a login from its relay. The client closed that socket and logged in elsewhere. When the path healed, its kernel sent the login again, and its only live session was told that it was fenced.

**Cause.** A login was dated from when the relay read it. The relay waited 1 ms for a close behind it, but after a loss TCP resends one segment alone, and the close comes a round trip later. A Debug packet hid a close too.

**Fix.** A login is as old as its connection (`Kestrel.dateGateways`), so it fences no session that began since. If that turns away a login which came long after its connection, the client is told to connect again,
and not that it is fenced. The relay also waits 100 ms for a close, and looks past Debug packets.

**Test.** `SoupBinTcpIT.aLoginThatWasHeldUpOnItsWayFencesNoLaterSession`; `LinkTest.closeIsAwaitedForARoundTrip` and `soHasOneThatClosesAfterADebugPacket`.

**Cost.** A publisher's login takes 100 ms longer.

**After the fix.** A further independent check logged in on a spare connection that it had made earlier, and was fenced by its own abandoned login, which was older than the new login but younger than that connection.
A login was sent at some time between its connection and its arrival, so it now challenges a holder with the first time, and holds the ID with the second. The difference travels in four unused bytes of `OPEN`, which an earlier
release's leader ignores (`SoupBinTcpIT.aLoginOnASpareConnectionIsNotFencedByAnOpeningThatBeganBeforeIt`).

**What was left,** until [logins became a compare-and-set](../soupbintcp-take-over.md). If the connection itself reaches the relay late, as through a tunnel or a lost handshake (but [no longer a paused relay](wrong-98-a-login-waited-at-a-paused-relay.md)), only the close can give the login away. One whose close is over 100 ms behind it, or that has a message behind it,
is byte for byte a live client's. A Login Request carries no time, and a standard client answers nothing before it is accepted. A packet sent ahead of Login Accepted would draw a reset from a closed socket, but that is held up wherever the close is, and a tunnel takes the packet itself. A new name for each session would order them, but would shut out a client whose Login Accepted was lost.
