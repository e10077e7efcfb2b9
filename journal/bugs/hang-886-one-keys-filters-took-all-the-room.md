# hang-886: one key's filters took all the room

**How it showed.** A node or relay has room for 4M ranges of large filters. One key's 200 largest filters took all of it. Any other large filter was then dropped without a word, and its reader waited on a source that seemed healthy.

**Fix.** Two rules.

- A key may hold no more than would stay free, as with dynamic thresholds in a switch's buffer. One key gets half, and two get a third each.
- Each offer says whether the session's filter waits for room. The reader then counts that source as lacking, tries the others, and is told that it has no source, and why.

| not chosen | why |
|---|---|
| A fixed quarter for each key | Four keys fill the room again. |
| Displace the greediest key's sessions, as is done for places | It cuts off readers that are being served. |
| A message of refusal | The reader would have to guess when to try again, and would seem served for a moment at each try. An offer is asked for anyway, and is always up to date. |

**Limit.** Many keys together can still leave too little for the largest filter, and that reader is told so.

**Test.** `FilterRoomTest`.

**Cost.** One byte in an offer.
