# crash-1057: under `ulimit -f`, opening a C handle killed the program

**Found by** an independent check.

**How it showed.** With a limit of 4 MiB on files, the program died of `SIGXFSZ` inside `kestrel_gateway_open`.

**Cause.** A memfd counts as a file, and the kernel sends that signal before `fallocate` can return its error.

**Fix.** The library compares the limit with a region's size before each attachment. An opening then fails at once, and names `ulimit -f`.

**Test.** `CGatewayIT.programsThatHaveConfinedThemselvesResumeOrAreToldWhyTheyCannotOpen`.

**Cost.** None.
