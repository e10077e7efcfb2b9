# hang-1076: a MoldUDP64 receiver that did not hear the line was never answered

**Found** by an independent check. A receiver heard line A, and asked line B's request server once a second. Ten requests drew ten rewinds of line B, and no answer.

**Cause.** A rewind stood in for the answer every time. Unicast was used only in the half second after one, and only twice.

**Fix.** A rewind stands in for an answer once. A request for a packet that has been rewound before gets unicast beside the new rewind, which needs no memory of who asked. Within the hold-off, an address that asks again
gets unicast however many others have asked. For that a receiver is now remembered for 2.7 s, where it was 0.7 s. All of it is within the budget for replies.

We first took any number at or below a receiver's highest for a repeat, and `LostRepairTest` failed. Nassau's client asks again at every old packet, so each needless answer drew another request.
These are the worst lags in messages, at 1,000 a second with 2% of all packets lost:

| within the hold-off, a repeat is | beside a second rewind | 10 receivers, three seeds | 50 receivers |
|---|---|---|---|
| nothing, as before | nothing | 2,208, 2,936, 2,409 | 3,398 |
| nothing | unicast | 2,980, 2,350, 2,154 | 3,518 |
| any number up to the highest | unicast | 10,250, 2,966, 1,019 | 29,477 |
| the highest | nothing | 2,050, 2,117, 2,012 | 3,258 |
| the highest, after 50 ms | unicast | 3,016, 2,005, 1,991 | 3,524 |
| **the highest** (chosen) | **unicast** | 2,106, 1,008, 1,003 | 3,316 |

**Test.** `RequestServerTest.receiverThatDoesNotHearTheLineIsAnsweredWhenItAsksAgain`.

**Cost.** A crowd that loses a packet and its rewind too gets one reply each. A receiver that asks less often than every 2.7 s or for a lower number than before, and always within the hold-off of a rewind that others have caused and used up, must still ask again.
