# slow-3: on a saturated disk, publishers wait for seconds while a node catches up (open)

**Found by** [the audit](../audit.md), whose second finding was a p99 of 17 s with three nodes on one disk; then shown in the simulator.

**How it shows.** Three logs take 6.6 MB/s of a shared disk's 8. When a node returns after 2 s, the stream runs at half its rate until that node is level, and a publisher that keeps its pace waits for up to 1.8 s.
Without `catch_up_priority` the p99 stays at 15 ms, and the node is not level after 20 s. The stream never stops in either case.

**Cause.** Each byte of the copy is read once and written once. Beside two logs that leaves the copy 1.8 MB/s, against a stream of 2.2, so it gains only if the stream gives way. No scheduler can avoid that choice.
Whether this explains all of the audit's run, on a host that was busy with other work, is not known.

**Tests.** `SaturatedDiskTest`, which is expected to fail. `BusyDiskScenarioTest.oneSaturatedDiskForAllSlowsTheStreamButNeverStallsIt` holds every quarter of a second to a quarter of the stream's rate.
