# hang-655: a relay that could not serve gave no reason, or a wrong one

**Found by** an independent check, from reading.

**How it showed.** In the simulator, a relay that no node answered logged nothing. One whose `segment` gave it smaller strides than the nodes' warned each second that the cluster might run on old copies.

**Cause.** It warned only of a source that had turned it away, and never compared the size that its node had told it.

**Fix.** `RelayWarnings` says every 5 s that there is no source, or names both sizes. Such a relay still cannot serve, as its memory is laid out by that setting.

**Test.** `UnservedReaderTest.readerAndRelayThatNoNodeHasEverAnsweredSaySo` and `ReadersSegmentTest.relayWhoseStridesDifferNamesTheSettingAndBlamesNoOldCopies`.

**Cost.** None.
