# hang-141: a follower that copied afresh stopped short of its leader's end (open)

**Found by** the simulator's seed 963024204, at c86435a3. It has not been shown on real processes, though an independent check once saw a full follower stand still for 19 s.

**How it showed.** A follower was copying afresh when its leader was killed. Under the next leader it began again, and stopped 14 KB before that leader's end. The third node stayed down, so nothing was committed, and publishers timed out. Nothing was lost.

**Cause.** Not traced.

**Test.** `OpenSeedsTest.followerThatCopiesAfreshCatchesUp`, which is expected to fail. It depends on the seed's meaning.
