# hang-418: a SoupBinTCP publisher's name was taken for a reader's

**Found by** an independent check.

**How it showed.** A publisher logged in with the name that the relay had just given it, such as `k9780392c2`, and was told each time that its key may not subscribe.

**Cause.** [wrong-227](wrong-227-a-session-resumed-in-another-stream.md)'s fix took any K or T with nine hexadecimal digits for a reader's name, in either case. It was never released.

**Fix.** Only a capital counts, with which no publisher's name begins. The cluster's own name still counts in either case, as in 0.2.0.

**Test.** `ReaderNameTest.publishersNameIsNotTakenForAReaders`.

**Cost.** None.
