# loss-18: the first release misread a folder after a loss, and an interrupted upgrade left no ballot

**Found by** an independent check of 9013643.

**How it showed.** Going back moved acknowledged messages and used lost positions again. A kill at the first write of an upgraded ballot left three whole logs marked as lost.

**Cause.** The first release takes today's ballot for damage, and goes on without it. The upgrade did not know the old file's serial number, so it made the file anew.

**Fix.** After a loss, a slot is written so that the first release finds it intact, with a segment size that it refuses. A higher checkpoint version would have shown only from the next
segment on. The upgrade writes one slot and then the other, in place.

**Test.** `IdentityTest`.

**Cost.** After an accepted loss, 9013643 refuses the folder too.
