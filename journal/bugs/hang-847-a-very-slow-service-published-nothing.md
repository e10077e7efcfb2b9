# hang-847: a service whose handlers took over 10 s each published nothing until its backlog ended

**Found by** an independent check, on real processes. It is what [hang-567's fix](hang-567-a-slow-service-published-nothing.md) left; 0.2.0 has it too.

**How it showed.** One copy on a healthy cluster got 12 inputs at once, and took 11 s for each. After 70 s there was no output and no alert. All 12 outputs came after 132 s, and by then an alert had blamed the leader's reach or room.
A timer's handler of 12 s that set itself again published nothing in 100 s, with no alert. Handlers of up to 6 s published each output. Nothing was lost.

**Cause,** by reading; the threshold fits. The copy polls its twin once between two handlers. Its session ends after 10 s, and one poll is too little to make another and send.
`LastingTrouble` counts at most 1 s for each cycle, so the alert needs ten handlers.

**Fix.** After a handler of a second or more, a publishing copy takes no input until its outputs are in the stream, or for a second at most. A healthy cluster needs a few milliseconds of that, and in an outage the copy works at half speed at worst.

**What is left.** In a real outage, the alert still needs some handlers to pass.

**Test.** `SlowHandlerTest.serviceWhoseHandlersTakeElevenSecondsPublishesDuringItsBacklog`, which had no output after six inputs before the fix.
