# wrong-18: the examples published wrong trades, died on a bad order, and invited a double order

**Found by** an independent check of 9013643. The tests are in `ExamplesIT`.

| how it showed | cause | fix |
|---|---|---|
| An engine without a snapshot, started after the first orders had expired, published trades that the orders never gave | It read from `From.START`, the oldest order that is kept, into an empty book | It reads from message 1, and so does not start once that has expired |
| `BUY 1.01 2` killed both engines, and again at every restart | The parser threw, and the order stays in the stream | What does not parse is skipped |
| `publish.py` exited with "retry" for a message that got in; a new run took the next number | It gave up at a rejected login, even with a message unsettled | It tries again after Login Rejected `S`, and names the unsettled number whenever it gives up |

**Cost.** None.
