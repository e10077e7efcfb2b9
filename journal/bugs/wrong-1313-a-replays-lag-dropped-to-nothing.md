# wrong-1313: a replay's lag dropped to nothing between two datagrams

**Found by** an independent check, on real processes.

**How it showed.** `lag()` said 0 to 150 ms while 17 MB were waiting, all over 10 s old.

**Cause.** A date comes with its bytes. For those that had yet to arrive, the offer's "all was committed by now" was taken for the age.

**Fix.** What a reader that is not live has yet to receive counts as being as old as what it read last, or as stale if it has read nothing. That can be too high for a round trip, which is the safe side. A live reader keeps the offer's date, which for it is 20 ms late at most; the same rule would give it the length of the stream's last silence. A date in the offer would be exact, but needs a new field, and does nothing for sources of 0.3.0.

**Test.** `SweepTest.replayIsNeverToldThatOldMessagesAreYoung`, over UDP. It failed before the fix.
