# other-299: the Python reader printed `None` for each filtered message

**Found by** an independent check of 2467017b.

**How it showed.** With a limited key, `subscribe.py` wrote a line on stderr for every other user's message.

**Cause.** It took every empty packet for an overlong message, and printed the Debug packet before it, though there was none.

**Fix.** An empty packet without a Debug packet is only counted.

**Test.** `SoupBinTcpIT.thePythonReaderSaysNothingOfMessagesThatItsKeyMayNotRead`.

**Cost.** None.
