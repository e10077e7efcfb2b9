# other-288: `key rotate finish` overlooked readers of shared memory

**Found by** an independent check of 2467017b.

**How it showed.** The step went ahead while a subscriber on a relay's host had an old key. The nodes turned that reader away when it next needed the archive.

**Cause.** A node learns of an old key only from a session or a ticket, and such a reader has neither.

**Fix.** After `switch`, `key rotate` also fetches the lists behind `kestrel readers`.

**Test.** `KeyChangesIT.changeOfTheNodesKeyDoesNotFinishWhileAnOldKeyReadsSharedMemory`.

**Cost.** A server whose metrics cannot be reached is named in a warning, and its readers are not counted.
