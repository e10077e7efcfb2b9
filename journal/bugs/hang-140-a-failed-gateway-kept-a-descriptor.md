# hang-140: a gateway that could not open its socket kept a descriptor

**Found by** an independent check of 2bccf5ee.

**How it showed.** A relay that was short of descriptors lost one more with each SoupBinTCP login that failed for that reason.

**Cause.** `Dispatcher` did not close its network if the connection could not be made.

**Fix.** It does.

**Test.** `DispatcherTest`.

**Cost.** None.
