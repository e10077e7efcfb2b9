# wrong-1: a retry was compared with another message

**Found by** an independent check of 9013643.

**How it showed.** With no fault, a retry with the same bytes was refused as a conflict, or told another message's position. So was a first publish that the library resent after a fail-over.

**Cause.** A look-up in the archive read the live stride as far as it was committed, and went on to the next if the commit position had moved there meanwhile. It matched frames to
numbers by counting, so each number after the skipped part had a later message. The simulator has one thread, so no commit moved during its searches.

**Fix.** `Recall` stops after a short stride, and takes a frame only if it has the next number. `Registrar` checks the client and number of whatever frame it compares, and stops the node
if they are wrong. The other readers of `StreamReader` were read for the same race: they take one stride, or whole strides only.

**Test.** `RecallTest.commitThatMovesOnDuringASearchShiftsNoNumberOntoAnotherMessage` moves the commit position from inside the copy.

**Cost.** None.
