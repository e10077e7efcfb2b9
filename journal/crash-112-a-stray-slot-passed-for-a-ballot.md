# crash-112: a misdirected write passed for another cluster's ballot

**Found by** the simulator.

**How it showed.** A disk lost its writes to a new `ballot`, and put a slot of the file `time` there. The node would not start, and said that the folder belongs to another cluster.

**Cause.** A slot does not name its file, and that one has as many words as the first release's ballot.

**Fix.** A slot is taken for such a ballot only if its node and its segment size are possible ones. Any other is damage, and the node recovers.

**Test.** `DiskEvidenceTest.slotOfTheClocksRecordThatLandsInALostBallot...`.

**Cost.** None.
