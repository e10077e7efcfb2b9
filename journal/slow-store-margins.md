# Margins on a slow store

Two of `SlowStoreScenarioTest`'s checks began to fail when the fixes for full disks shifted the simulator's random draws. Over other seeds, 9013643 missed
them in 1 run of 20, and the fixed code in 8 of 23; no cause for that difference was found. The tests are unchanged. Two weaknesses were mended instead.

- **The streams fell into step.** Starts were spread over the time of a write, though a stream is also taken while it reads back. On a link with two directions all four then wrote,
  and all four read, and the stream got as little as 82% of the store's speed. `UploadWindow` now spreads starts over the whole cycle, and no seed gave under 93%.
- **The rate sagged between steps.** Room comes several segments at a time, and the throttle followed each step. `RoomThrottle` now goes by a moving average of the room's end, which trails by at most
  a third of the watermark.

With both, none of 23 runs missed. The slowest second on the slowest stores still has little margin, as one large message is much of a second's bytes there.

**Cost.** The throttle sets in up to a third of the watermark earlier while room is being freed.

**Later,** the slowest second missed its floor on two seeds of three. The requests after a large message waited until its padding was paid for too, though that costs the store nothing.
The throttle's debt is now at most one message. And when the store had just become slow, the holder's first four uploads ended together after about 30 s. It lost the lease to a trial, or as hung, and its successor repeated them.
A holder's pace now allows for all its streams' uploads, and an object that has been written counts as a sign of life. A moving average of 6 s was tried too, and left a full leader room for too long.
