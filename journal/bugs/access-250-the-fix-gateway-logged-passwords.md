# access-250: the FIX gateway logged passwords

**Found by** an independent check of 2467017b.

**How it showed.** A Logon with too high a number was printed whole, twice.

**Cause.** Only QuickFIX/J's log of messages was off. Its events and errors quote messages too, and so does its decoder.

**Fix.** `FixLog` masks passwords in each event and error. The decoder's log is off, and its failures are logged by their class alone.

**Test.** `FixSessionIT.passwordIsNotLoggedWhenALogonIsAheadOrMalformed`.

**Cost.** Bytes that are not framed as a FIX message are no longer shown.

**Not chosen.** Taking the password out of the first Logon would miss a second or a garbled one.
