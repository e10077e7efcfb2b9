# loss-31: what has left the disks is one copy

**Found by** following up a limit that the documents admit.

**How it showed.** In the simulator, a bit was flipped in objects whose segments every node had recycled. A replay got an error there. Nothing wrong was served.

**Cause.** The cold tier is one store, and holds each segment once.

**Open.** No node can mend this, as the bytes are nowhere else. A scrub of the store would only tell of it sooner, as `verify --cluster` does. A fix is a second store, or parity, which a store that replicates its objects has already.
[Rot before the recycling](loss-29-cold-rot-is-not-noticed.md) is mended.

**Test.** `ColdRotTest.whatHasLeftEveryDiskOutlivesRotInTheStore`, which is expected to fail.
