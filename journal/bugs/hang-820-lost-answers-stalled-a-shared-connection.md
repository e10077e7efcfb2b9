# hang-820: after a cut, a connection with many gateways was not served for over a minute

**Found by** an independent check of clients' records, on real processes.

**How it showed.** One connection carried 100 client IDs over 20 Mbit/s, and was cut off just after some answers had been lost. For 87 s after the path was mended, nothing of it was sequenced, and it filled its link.

**Cause.** Each client's first resent message needed a look-up in the archive, and the leader ignores all that follows such a message. After each look-up the connection sent a whole window again, and the next client's message had to queue behind that.

**Fix.** `Outbox.sendableEnd`: while it resends, a connection puts no more at risk than has been settled since the last look-up.

**A wrong guess.** The first test only cut the path. It passed without the fix, as the old leader's session still held the answers.

**Test.** `LostAnswersTest`.

**Cost.** After a look-up, a long resend takes up to about 14 more round trips to reach its full window.
