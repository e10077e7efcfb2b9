# loss-731: a refused start with `--moved` cleared a copy's mark

**Found by** an independent check, on real processes.

**How it showed.** Copies of the folders were started with `--moved` at new addresses, which was refused as the file lacked a member that the log named. The originals went on. Later the copies passed for originals with no flag, and used positions again.

**Cause.** The verdict on the disk was saved before the members were checked.

**Fix.** That check comes before anything is recorded.

**Test.** `DrillBesideClusterTest.copiesStayMarkedAsSuchAfterAStartWithMovedWasRefused`.
