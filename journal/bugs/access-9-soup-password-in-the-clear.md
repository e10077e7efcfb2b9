# access-9: an overheard SoupBinTCP login can be used again

**Found by** the design, and listed by an independent check of 9013643. **Open.**

**How it shows.** A proxy that has seen one login sends the same 49 bytes later, and is let in as that user.

**Cause.** In SoupBinTCP the client speaks first, with its user and password in the clear, and no later packet has room for a tag.

**Why no fix is possible within the protocol.** A standard client sends the same bytes at each login. The relay cannot tell its return after a broken connection from a copy of those bytes, and must accept the first.

| option | why not |
|---|---|
| A challenge, or passwords that are good once | No standard client could log in, and serving those is the only reason to speak SoupBinTCP. Whoever is on the path could still alter the session |
| Tie a user to an address | A new setting, which does not stop whoever is on the path |
| TLS in the relay | A new feature, which the client must speak too. A tunnel in front of the relay gives the same |

**Test.** `verification/known-issues/answers/soup-login-is-overheard.py`, which is expected to fail.
