# loss-132: a node on a new folder followed one peer's wrong time

**Found by** an independent reading of 2bccf5ee, and then shown in the simulator.

**How it showed.** All clocks were ahead, and one node believed that. When another's disk was replaced, young messages expired.

**Cause.** A node on a new folder took the latest time of any peer, and so made a majority with it.

**Fix.** It takes the earliest time of any peer, until it has run with a log for 1 to 10 minutes, or has waited a doubt out.

An independent check found two faults in the first fix. That took a majority's time, so in a restore of five nodes four empty ones confirmed each other's wrong clocks.
And each change of the doubt prolonged the time for which a node was new, so with a retention under a minute two new nodes handed a doubt back and forth for ever.

**Tests.** In `ClockGraceTest`: `nodeOnANewFolderMakesNoMajorityWithOneThatBelievesAWrongClock`, `fiveNodesThatAreRestoredDoNotConfirmEachOthersClocks` and `twoNewFoldersDoNotHandADoubtBackAndForth`.

**Cost.** One right clock among wrong ones looks just like one slow clock among right ones. So if one of three nodes is behind, by its clock or its doubt, when another's disk is replaced, the new node warns, and messages are kept that much longer.
That ends after a retention, or with `clock.confirmed` in the new folder.
