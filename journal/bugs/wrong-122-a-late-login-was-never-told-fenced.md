# wrong-122: a replaced SoupBinTCP publisher whose logins were slow was never told that it was fenced

**Found by** an independent check of the fix for [wrong-40](wrong-40-a-late-login-fenced-its-own-client.md).

**How it showed.** Each login by name came 150 ms after its connection, and was told to connect again, though a standby had had the ID for seconds.

**Cause.** The relay reworded every denial of a late login. It could not tell one that rested on the login's date from one that rested on its name.

**Fix.** The leader marks the second kind ([wrong-121](wrong-121-a-resumed-gateway-was-not-told-of-its-loss.md)), the client throws `NotResumedException` for it, and the relay says `fenced`.

**Test.** `SoupBinTcpIT.aLateLoginByNameIsToldThatAStandbyHadTakenOverBeforeItsConnection`.

**Cost.** One more public subclass of `KestrelException`. Under an earlier release's leader the answer is as before.
