# access-8: guesses at a SoupBinTCP password were not limited

**Found by** reading, and admitted in docs/security.md.

**How it showed.** A stranger could try passwords as fast as it could connect.

**Cause.** Nothing counted the wrong ones.

**Fix.** A token bucket for each address and user: ten at once, and then one a second. While it is empty the right password gets the same answer as a wrong one (`LoginLimit`).

**Test.** `LoginLimitTest`, `SoupBinTcpIT.guessesAtAPasswordAreLimited`.

**Cost.** A guesser that shares a user's address, as behind one tunnel, can keep that user out while it goes on. A guesser can learn which users exist.
