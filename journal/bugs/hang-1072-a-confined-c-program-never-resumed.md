# hang-1072: a C program that had changed its folder, ended `main` or locked its memory never resumed

**Found by** an independent check.

**How it showed.** Each opened and ran, and after its relay's restart every message was unknown for good.

**Cause.** A resume needed what the opening had not kept: the folder of a relative path, `/proc/self/fd`, which is empty once `main` has ended, and room for two regions at once.

**Fix.** The path is made absolute at the opening. The socket is reached through `/proc/thread-self`, or without `/proc` by its path. The new region's file is written first, and then mapped over the old one. That alone fails with `EAGAIN`, since the kernel counts locked memory before it unmaps, so the old region is then unlocked.

**Test.** `CGatewayIT.programsThatHaveConfinedThemselvesResumeOrAreToldWhyTheyCannotOpen`.

**Cost.** None.
