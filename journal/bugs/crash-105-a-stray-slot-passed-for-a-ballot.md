# crash-105: a misdirected write passed for another cluster's ballot

**Found by** the simulator, with seeds 961001154 and 961004196 of 0ec59b3b.

**How it showed.** A disk put a write of the file `time` into `ballot`, whose other slot was lost. The node then refused to start, as the folder seemed to be another cluster's, where it should have recovered.

**Cause.** A slot does not name its file, and `time` had grown to seven values, as many as the first release's ballot has. `founders` has seven too.

**Fix.** Such a slot is a ballot only if its segment size is a possible one. To name the file in each slot would be better, but earlier releases could not read that.

**Test.** `IdentityTest.slotOfAnotherFileIsNoBallot...`, and those seeds.

**Cost.** None.
