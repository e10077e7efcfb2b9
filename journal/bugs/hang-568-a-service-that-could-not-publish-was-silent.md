# hang-568: a service that could read but not publish said nothing

**Found by** an independent check.

**How it showed.** Its key had been left out of a change of the nodes' key. It read shared memory, which needs no key.

**Cause.** Only the lack of a source raised an alert.

**Fix.** So do outputs that have waited for 10 s while the copy reads the stream's end. The alert gives a node's rejection, if there is one.

A second fix stopped such a copy once the nodes had rejected it for 10 s. That caused [access-771](access-771-forged-rejections-stopped-a-service.md), and was undone.

**Test.** `ServiceLimitsTest.copyThatReadsButCannotPublishAlertsOnce` and `copyWhoseKeyIsRetiredSaysSoThoughItHasNothingToPublish`.

**Cost.** None.
