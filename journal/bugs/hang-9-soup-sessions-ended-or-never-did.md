# hang-9: one long message ended every SoupBinTCP reader, and hung clients were never dropped

**Found by** an independent check of 9013643.

**How it showed.** A message of 65,535 bytes ended all reading sessions, and so did each new login at its number. A client that stopped reading after its logout, or with
its buffers full, kept one of the 100 places for good.

**Cause.** No packet holds such a message, and the only way to say so was an error. The only timer was on reads, and in those two states nothing was reading.

**Fix.** The message's packet is empty, which no real one is, and a Debug packet before it names the message. A link is closed once a write has been blocked for 15 seconds in
which nothing was read from it.

**Test.** `SoupBinTcpIT.aMessageThatIsTooLargeIsNamedKeepsItsNumberAndEndsNoSession`, which replaces one that expected the session to end, and `LinkTest`.

**Cost.** A reader must expect an empty packet, and a Debug packet that does not end its session.
