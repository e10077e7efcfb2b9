# hang-121: a running reader never said that its key was no longer accepted

**Found by** an independent check of the fix for [wrong-86](wrong-86-clients-misled-in-small-ways.md), from reading.

**How it showed.** After the nodes' key was changed, a `sub` or a relay that had been left running got nothing more, and gave no reason.

**Cause.** Anyone can claim that a key is bad, so the claim was ignored while the reader had a session with any source. A session with a node that has restarted is never dropped, only replaced.

**Fix.** The claim is ignored only while some source answers. It still ends no reader that has started: `sub` and a relay say why they wait.

**Test.** `RevocationTest.runningReaderCanSayWhyNoNodeServesItOnceTheNodesKeyHasChanged`.

**Cost.** During an outage, whoever is on the path can have a reader give that as the reason.
