# other-888: a starved reader was told nothing

**Found by** an independent check, twice on an overloaded host, and then at will by dropping every datagram of over 220 bytes on its way to a reader.

**How it showed.** A live subscriber got no message and no notice for as long as that lasted. Nothing stale was handed over untold, but its program took the stream for quiet.

**Cause.** Each of the two notices had a gap. Falling behind is judged when a message is about to be handed over, and none was. A source counted as serving if it was in touch with a leader and had the place.

| option | verdict |
|---|---|
| Call `onFellBehind` when the missing bytes are stale | Not built. A filtered reader cannot know whether any of them is its own, so the notice could be false. |
| **A source that has spoken of more than has arrived does not count as serving** | Built. `onSourceLost` follows after `behind_after`, filter or not, and `onSourceFound` only with the next bytes. |
| The same for a replay | Not built. It may rightly wait for seconds for a cold store, and it does not take itself for level. |

**Test.** `UnservedReaderTest.liveReaderThatHearsOfMessagesButGetsNoneIsTold` fails without the rule.
