# wrong-2: an offer that threw was published

**Found by** an independent check of 9013643.

**How it showed.** An `offer` with a range outside its buffer threw, and the stream then held the previous message's bytes, even another client's, under that number. The next message was called sequenced, and was not.

**Cause.** The outbox's entry and the credit were taken before the copy checked the range.

**Fix.** The range is checked with the other arguments, before anything changes.

**Test.** `TrueOutcomeTest.offerThatThrowsPublishesNothing`.

**Cost.** One comparison for each offer.
