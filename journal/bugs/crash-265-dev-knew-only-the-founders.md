# crash-265: `dev` ended in an internal error if an added member led

**Found by** an independent check of 2467017b.

**How it showed.** A member was added to `dev`'s cluster and promoted, and it won the election when `dev` was run again.

**Cause.** `dev` took its own processes for the members. It also waited in vain for an added voter that was down, and failed if a founder had been removed.

**Fix.** `dev` is ready once there is a leader and the founders that are still members are in good standing. It lists only those, and lets a removed founder stop.

**Test.** `DevIT.devCarriesOnWhenAFounderHasBeenReplacedByAMemberThatLeadsOrIsDown`.
