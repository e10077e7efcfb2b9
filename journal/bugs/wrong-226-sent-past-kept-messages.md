# wrong-226: a SoupBinTCP reader with an expired number was sent past kept messages

**Found by** an independent check of 2467017b.

**How it showed.** A limited user was told "the next to come is number 412", though all from 49 on was kept. A session whose next message expired was told a byte position (wrong-248).

**Cause.** The relay read from the start through the user's filter, and took 5 s without a message to mean that none was kept. Only a login translated the library's error, which it knew by its words.

**Fix.** A node that finds a number expired sends the count before its oldest position, in a field of `Found` that was 0. `ExpiredException` carries it, and logins and sessions word it in one place. A number past the end is no longer answered with a position either.

**Test.** `SoupNumbersIT.limitedUserIsToldTheOldestNumberThatIsKeptWhateverItMayRead` and `readerWhoseNextMessageExpiresIsToldANumber`.

**Cost.** A node of 0.2.0 sends no count, and the error then gives no number.

**Considered, and dropped.** A bisection by the relay needs nothing from the nodes, but makes some thirty searches, each perhaps in the cold tier.
