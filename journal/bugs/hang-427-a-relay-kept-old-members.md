# hang-427: after a `format`, a relay kept the earlier stream's members

**Found by** an independent check.

**How it showed.** A cluster that had replaced a host was formatted on its founders. The running relay rejected every SoupBinTCP publisher while the once-removed founder led.

**Cause.** Since [hang-266](hang-266-a-program-forgot-the-members.md)'s fix, a session starts from the relay's latest list, and a program's new connection from the program's. Only a higher version replaced that list. It was never released.

**Fix.** A relay, connection or subscriber that meets another stream forgets the lists that it has learned.

**Test.** `MembersAfterFormatTest`.

**Cost.** None. It takes a source that is in both streams' lists.
