# hang-776: the FIX gateway waited for a cluster without a word

**Found by** an independent check. Release 0.2.0 has it too.

**How it showed.** Its key for the results had been left out of a change of the nodes' key. Orders traded, no report came, and the gateway printed nothing.

**Cause.** Its readers never asked `whyNoSource`, and its publishers dropped the reason of each outcome that they retried.

**Fix.** Both print the reason on stderr, and say when they go on (`TroubleNotice`). The gateway keeps trying, as such a rejection [could be forged](access-771-forged-rejections-stopped-a-service.md).

**Test.** `FixGatewayIT.gatewaySaysWhyItCanNeitherReadNorPublish`.

**Cost.** None. Orders are still entered while their reports wait, as in any outage of the results' cluster.
