# hang-278: a request for the time was dropped if its gateway started in an outage

**Found by** an independent check of 2467017b.

**How it showed.** A program made a gateway and asked for a time during an outage of 7 s. The event never came, and no call failed.

**Cause.** The request let the gateway try to open for one timeout only, and a leader believes only a holder's request.

**Fix.** A standing request keeps its gateway opening. After a refusal that may pass, it asks again each second. A withdrawal ends that.

**Test.** `PresenceTest.requestForTheTimeOutlastsAnOutageInWhichItsGatewayStartsUnlessItIsWithdrawn`.

**Cost.** Such a gateway may fence an older one after a call has timed out, so that call's failure says so.
