# wrong-1023: on a full cluster, requests for the time used up the room for departures

**Symptom.** An independent check had one gateway of a full cluster ask for the time every millisecond. The reserve went in 4 s, and a gateway that died afterwards was never reported as `silent`.

**Cause.** Time events drew on the same quarter of a segment as fences and departures, and nothing bounds their number.

**Fix.** Time events stop once half of that reserve has gone. The other half is 8 MiB with the default segment, and a departure takes under 100 bytes. A gateway that is silent cannot publish on a full cluster, so it departs again only after a fence.

**Cost.** On a full cluster, timers stop twice as soon. They go on when there is room.

**Left.** Fences share that half with departures, so a gateway that reopens in a loop on a full cluster can still use it up.

**Test.** `StreamEventsTest.requestsForTheTimeLeaveAFullClusterRoomToReportADeadGateway`.
