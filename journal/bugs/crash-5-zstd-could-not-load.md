# crash-5: a temporary folder that is `noexec` or full stopped every node at the first upload

**Found by** an independent check of 9013643.

**How it showed.** `doctor` passed and the cluster served. At the first full segment the uploader died of an `UnsatisfiedLinkError`, the lease passed on, and
within seconds all three nodes had stopped.

**Cause.** zstd's library is unpacked into the JVM's temporary folder, and was loaded only at its first use.

**Fix.** Whatever opens the cold store loads the library first, and ends with the remedy if it cannot. `doctor` has the same check, "compression".

**Test.** `OperatorToolsIT.hostThatCannotLoadTheColdTiersLibraryFailsDoctorAndStartsNoNode`.

**Cost.** With a cold tier, a node on such a host does not start until `java.io.tmpdir` names another folder.
