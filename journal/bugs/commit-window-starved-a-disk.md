# The commit window could leave a slow disk half idle

**Found by** `BusyDiskScenarioTest`, when an unrelated change shifted the simulator's random draws. Its scenario of a disk that is offered twice what
it can write failed on 17 of 40 seeds at 9013643.

**How it showed.** The stream fell to as little as half of the disk's bandwidth, and replays took the rest.

**Cause.** The base time left out a batch's transfer time, worked out from the recent rate. That is right for a link. A disk's rate includes its syncs, and falls with the
size of its writes, so the base time came out at a quarter of the truth, and the window too narrow to keep the disk busy.

**Fix.** The transfer time is left out only while the link is full.

**Test.** That scenario, unchanged. On the same 40 seeds it now misses its limits on 4, by 3% at most.

**On a full link** the error had the other sign. A probe that met what was left of the queue took it for the base time, and the wider window then overflowed the link.
`FairShareTest.theLinkStaysFullAndGatewaysBelowTheirShareWaitForThreeCommitsAtMost` failed on 5 of 40 seeds. One probe may now only double the base time, and it fails on none.

**Cost.** Behind a disk that is the limit, the queue may be longer. A full link whose delay has really grown takes a few probes to be filled again.
