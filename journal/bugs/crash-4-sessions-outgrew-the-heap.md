# crash-4: sessions that were allowed did not fit the heap

**Found by** an independent check of 9013643.

| how it showed | cause | fix |
|---|---|---|
| A relay with 100 busy SoupBinTCP publishers died in a few seconds without a majority. | Each kept up to 2.8 MB of unanswered messages. | Each may keep 512 KiB (`Allowance`), and its socket is not read beyond that. |
| A relay died when 100 readers logged in at number 0. | To count the last stride's messages, each kept them all. | They are counted and dropped. |
| With `mtu = 65000` a node died at 2,600 sessions. | Each session's `Seal` kept masks for the longest datagram. | It keeps them for 1,536 bytes, and longer ones are made in its thread's scratch. |

**Test.** `SoupBinTcpIT.countingTheMessagesKeepsNone` and `SealTest.aSealsMemoryDoesNotGrowWithTheMtu`. For the first row, `SoupBinTcpIT.aPublisherWhoseMessagesGoUnansweredCostsTheRelayLittleHeap`.

**Cost.** A SoupBinTCP publisher has fewer messages in flight. With jumbo frames, a thread that turns from one session to another makes the masks again.

**`max_sessions` itself** could be set to a million, whatever the heap. With 1,000 of each, a publisher's session measured 8.5 KB and a reader's 3.8 KB. A node or relay now refuses to start if they would not fit, and names the
heap that it needs (`HeapNeed`; `OperatorToolsIT.moreSessionsThanTheHeapHoldsStartNoNodeOrRelayUntilItIsRaised`). The launcher's heap holds about 12,000 on a node, and 40,000 on a relay.

**The margin.** That rule counted the young space too. A node with 12,000 publishers and a full client table held 159 MiB, nearly all of its old space, so its next collection was a full one: 253 ms, or eight election timeouts.
Sessions must now fit the old space, and the launcher lets that grow by 128 MiB, so the numbers above stand. The same collection takes 1.3 ms (`OperatorToolsIT.sessionsAreCountedAgainstTheOldSpaceAlone`). Whoever has set `-Xmx` may be asked for 128 MiB more.
