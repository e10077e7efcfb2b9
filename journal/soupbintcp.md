# SoupBinTCP: logins, acknowledgments and memory

**Problem.** The protocol was made for a server that owns one stream per user. It has 16 characters for a login, no
acknowledgment, and no error packet. Kestrel has 256-bit keys, one stream for all, and publishers that may not read it.

**Logins.** These were argued, not built, but for the last.

- *Put the key in the login.* Sixteen characters hold about 80 bits, and a grant alone has more.
- *One key for the relay, and a table of passwords and client IDs.* The relay would decide who publishes as whom, and
  revocation would need a second mechanism.
- **Chosen: the relay holds each user's own key**, and the password is derived from it. A session is then an ordinary
  client, which the cluster checks and revokes. It reads over UDP even from its own relay, because shared memory asks
  for no key. One session still replayed 1-byte messages at 2.5 to 3.3 million a second (6 runs, shared machine).

**Acknowledgments.** Watching for one's own message in the stream would let every gateway read all orders. Unsequenced
packets from the server came only with version 4. So a publishing login is a session of its own, named by the client
ID, in which packet *n* answers message *n*. The number that a client keeps for reconnecting is then also where its
retry starts, and the relay keeps nothing between connections.

**Errors** are a Debug packet and a close. End of Session would tell a feed handler that it has everything.

**Memory.** A blocking write is the only queue. With 100 sessions stalled in a replay of 1-byte messages, the live heap
was 63 and 89 MB of 256 (2 runs), and all were dropped once their heartbeats stopped. What was missed at first: a
session's native buffers go only with a collection, and a relay seldom needs one. 400 logins in a row took its resident
size to a peak of 1,179 MiB, from 356 when idle. With a collection after every 100 sessions, the peak over 500 was 784.
Freeing them by hand would avoid that pause, but a late use would then crash the relay.
