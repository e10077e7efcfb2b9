# loss-19: a broken answer from S3 was taken for a missing object, or an empty bucket

**Found by** an independent check of 9013643, which closed one connection within the headers of an answer. A proxy's own page with status 200 does the same.

**How it showed.** During `--accept-loss`, one such read gave up 14 segments that the store held intact. One such listing made a node call the whole cold stream expired, so a
replay from the start skipped it and exited 0.

**Cause.** The JDK's client takes the end of the connection for the end of the headers, and `S3Store` took any success for an answer: no bytes for a short object, no keys for an empty bucket.

**Fix.** As for [loss-4](loss-4-failed-stat-taken-for-absence.md), an error is not an absence. A read must have a `Content-Range` that starts where it was asked to, and all the bytes that
this implies. A page of a listing must say whether it is truncated.

**Test.** `S3AnswersIT.answerThatIsBrokenOrNotTheStoresIsAnErrorAndNoAbsence`.

**Cost.** A store that ignores `Range` is now an outage. It could never have served a stride.
