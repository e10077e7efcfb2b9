# wrong-861: the end of a cut-off relay's memory made a subscriber level

**Found by** an independent check, on real processes. Release 0.2.0 has it too.

**How it showed.** A polling subscriber stalled for 2 s, and its relay was cut off meanwhile. One poll gave it `onFellBehind`, the relay's last messages and `onCaughtUp`, although its next message was 1.85 s old.

**Cause.** `BatchReader` did not ask whether shared memory was current if the reader was live when the poll began. It could fall behind within that poll.

**Fix.** It asks after the delivery.

**Test.** `BehindByAgeTest.aSubscriberIsNotToldThatItHasCaughtUpAtTheEndOfARelayThatWasCutOffDuringItsPause`.

**Cost.** None.
