# wrong-125: after an accepted loss, a gateway's own earlier session hides its lost messages

**Found by** an independent check of the fix for [wrong-121](wrong-121-a-resumed-gateway-was-not-told-of-its-loss.md).

**How it shows.** A gateway's 50 messages reach only the leader's disk, and both die. The gateway is resumed, has 20 other messages acknowledged under the same numbers, and is resumed again. The loss is then accepted on that disk.
The 20 are gone, and its next message is sequenced as 51, with no word. A gateway that sends the same bytes again under those numbers loses nothing.

**Cause.** The surviving holder has its resume code, which is the same for all of its sessions. The last session knows only a count.

**Why it is open.** No fix has been tried. Ending the gateway whenever the surviving count is above its own would catch this instance. It would miss an equal count, and would tell a gateway that did send the same bytes of a loss that it has not had.
A whole fix needs the answer to an opening to identify the client's last message, which changes the wire format.

**Test.** `AcceptLossTest.evenIfItsOwnEarlierSessionHasThoseNumbers`, which is expected to fail.

**Later.** An accepted loss now [ends every publisher](../ends-of-a-publisher.md), which closes the cases of publishers above.
