# other-772: a failed take-over took a live gateway out of its connection's count

**Found by** reading the code. It came with the fix of other-653, and was in no release.

**How it showed.** Under a small cap, a client failed to take over its own 40 gateways. Each was then given the whole room, and their next burst timed out.

**Cause.** Only the latest gateway of a client ID counted, even if that one ended without fencing the one before.

**Fix.** A client ID counts while any of its gateways has not ended (`LiveClientIds`).

**Test.** `FairShareTest.gatewaysKeepTheirShareOfTheRoomThoughTheirClientFailsToTakeThemOver`.

**Cost.** An idle gateway that was fenced keeps its ID in the count, as it already did if another process had fenced it. Under a small cap, callers are then held a little sooner.
