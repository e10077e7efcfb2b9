# wrong-248: a SoupBinTCP reader was told to log in at a byte position

**Found by** an independent check of 2467017b.

**How it showed.** A session whose next message expired ended with "the oldest position kept is N, so start there". A login takes only message numbers.

**Cause.** Only a login translated the library's error. A running session passed it on as it was.

**Fix.** The library throws `ExpiredException`, and a session words it as a login at its next number would. See [wrong-226](wrong-226-sent-past-kept-messages.md).

**Test.** `SoupNumbersIT.readerWhoseNextMessageExpiresIsToldANumber`.

**Cost.** One more search when such a session ends.
