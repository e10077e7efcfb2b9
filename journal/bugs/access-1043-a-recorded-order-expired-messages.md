# access-1043: a recorded order to expire deleted messages when it was sent again

**Found by** an independent check.

**How it showed.** `expire --yes` failed, and all nodes restarted. Somebody with no key sent the same datagram again, and 1,820 of 3,000 messages went.

**Cause.** The order rides in a `Query`, which had only the asker's nonce. And a leader held an unconfirmed order with no limit of time.

**Fix.** Each `Account` has a challenge of that process, as a cap, a raise and a change of members already had, and an order must echo a current one. A held order lapses with it.

A tool of 0.3.0 sends no challenge. Refusing it at once would take `expire` away from that tool in the middle of an upgrade, when a leader of 0.3.0 would take the same recording anyway. So it counts until the raise to version 10.
The version in a header is authenticated, so nobody can pass a new tool's order off as an old one's.

**Tests.** `ManualExpiryTest.recordedOrderExpiresNothing...` and `orderThatNoMajorityConfirmsLapses`.

**Cost.** Eight bytes in an `Account`.
