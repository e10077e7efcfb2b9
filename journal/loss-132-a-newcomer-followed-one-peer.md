# loss-132: a node on a new folder followed one peer's wrong time

**Found by** an independent reading of 2bccf5ee, and then shown in the simulator.

**How it showed.** All clocks were ahead, and one node believed that. When another's disk was replaced, young messages expired.

**Cause.** A node on a new folder took the latest time of any peer, and so made a majority with it.

**Fix.** It takes a time that a majority has reached without it, or the earliest if fewer answer.

**Test.** `ClockGraceTest.nodeOnANewFolderMakesNoMajorityWithOneThatBelievesAWrongClock`.

**Cost.** One right clock among wrong ones looks just like one slow clock among right ones. So if one of three nodes is behind, by its clock or its doubt, when another's disk is replaced, the new node warns, and messages are kept that much longer.
That ends after a retention, or with `clock.confirmed` in the new folder.
