# access-1047: in a user namespace, the C library passed its key to a stranger's socket

**Found by** an independent check.

**How it showed.** A program with a supplementary group ran in a namespace that maps only its own IDs. It trusted a folder that a stranger had made, and gave the listener there its key.

**Cause.** The kernel shows every unmapped ID as the overflow ID, so the stranger's group seemed to be one of the program's. Java's `SharedFolder` compared the same numbers.

**Fix.** Unless the namespace maps all IDs, the overflow ID names nobody. Java's clients then use UDP. The C library has no other way, so it still trusts a folder that is closed to others, since the kernel then lets only members in.
That alone was not enough: a stranger can admit one user by an ACL, which the mode does not show. So such a folder must have no ACL.

**Tests.** `UserNamespaceTest` and `CClientIT.programInAUserNamespace...`. Both need root.

**Cost.** In such a namespace, a Java client gets no shared memory from a node whose user is not mapped, and a C program refuses an unmapped root's folder of the mode 755.
