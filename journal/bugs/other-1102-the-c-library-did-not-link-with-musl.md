# other-1102: the C library did not link with musl

**Found by** an independent check.

**How it showed.** Linking any program with `musl-gcc` failed for want of `group_member`.

**Cause.** The library used that function and the GNU form of `strerror_r`, which only glibc has.

**Fix.** It uses `getgroups`, and either form of `strerror_r`. It needs no kernel header.

**Test.** `CGatewayIT.programsThatHaveConfinedThemselvesResumeOrAreToldWhyTheyCannotOpen` builds a program with `musl-gcc -Werror`, and resumes it.

**Cost.** The tests need `musl-gcc`.
