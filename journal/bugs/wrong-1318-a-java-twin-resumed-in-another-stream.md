# wrong-1318: a Java twin resumed in a new stream

**Found by** an independent check.

**How it showed.** After `format`, `Connection.resume` of an old twin's holder joined the new stream's twins, and published there.

**Cause.** That of [wrong-1027](wrong-1027-a-c-twin-went-on-in-another-stream.md): a holder did not name its stream.

**Fix.** The same, as the check is in the Java client. That was not enough: the case saves a holder field by field, as 0.3.0 had them, and so does any program written for that release.
So the resume code of twins, which was 0, is now 19 bits of the stream's ID. A lone gateway's random code had always done as much. This also covers twins with the C library of 0.3.0.

**Test.** `ResumeTest.twinsHolderThatWasSavedWithoutItsStreamJoinsNoTwinsOfAnother`.

**Cost.** None.
