# other-773: messages that a key's cap held back were told that there was no majority

**Found by** an independent check.

**How it showed.** Behind a message that was larger than the cap allows in the timeout, the next ones timed out, as documented. Their reason blamed a healthy majority, or an overload.

**Cause.** The reasons for a timeout stated more than a client knows.

**Fix.** They name the cap as one of three possible causes. `kestrel key cap` shows whether the key has one.

**Test.** `FairShareTest.messagesThatTimeOutBehindOneTooLargeForTheCapAreToldOfTheCap`.

**Cost.** None. The client still cannot say which cause it was. Knowing the cap would not be enough, as the key's other connections use it up too.
