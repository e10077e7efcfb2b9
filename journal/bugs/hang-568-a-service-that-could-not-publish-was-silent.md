# hang-568: a service that could read but not publish said nothing

**Found by** an independent check.

**How it showed.** Its key had been left out of a change of the nodes' key. It read shared memory, which needs no key.

**Cause.** Only the lack of a source raised an alert.

**Fix.** So do outputs that have waited for 10 s while the copy reads the stream's end. The alert gives a node's rejection, if there is one.

That first fix left the copy idle for good. It now stops once, for 10 s, no node has accepted its key and two have rejected it. One node's word is not enough, as that node may have the wrong `node.key`.
At first a rejection counted for ever, so an independent check stopped a good copy in a later outage. It now counts only while its node repeats it (`rejectionsByNodesThatHaveSinceFallenSilentStopNoCopy`).

**Test.** `ServiceLimitsTest.copyThatReadsButCannotPublishAlertsOnce` and `copyWhoseKeyIsRetiredStopsAndSaysSo`.

**Cost.** The nodes share no secret with a retired key, so their word cannot be proved. Whoever is on the path to all of them could already hold a copy up, and can now make it stop.
