# other-291: under a small cap, messages failed with "no majority"

**Found by** an independent check of 2467017b.

**How it showed.** With a cap of 2KB, 179 of one `pub`'s 400 lines ended as unknown or refused.

**Cause.** A capped session's credit was at least 16 KiB, however small the cap and however many sessions shared it, so the client accepted more than could pass within its timeout. With that mended, eight sessions under 20KB still failed: each may make up for a lag of tens of kilobytes, and two starved the rest for 8 s.

**Fix.** A capped key's waiting sessions divide 100 ms of the cap as their credit. Under 160 KiB a second they take plain turns by bytes. The case still failed on real processes, because `pub` handed over all its input before its gateway had heard of any credit. It now stops at 8 KiB until the first outcome.

**Test.** `FairShareTest.gatewaysUnderASmallCapAreHeldBackAndLoseNothing` and `KeyChangesIT.pubUnderASmallCapLosesNothing`.

**Cost.** Under such a cap, a connection with several gateways gets one share. A gateway whose commits take over 100 ms stays below a small cap, as it did below a large one.

## Bursts

Two more causes were mended later. A gateway accepted 768 KiB before it was open. And only sessions that had sent something to the present leader had their credit cut, so after a fail-over even one idle gateway accepted a megabyte.

**Fix.** Until a leader has answered, a connection holds its callers. An allowance of 8 KiB was tried, and overran the cap when 16 gateways started together. After a second, or a quarter of its timeout, it takes that for an outage and accepts as much as before.
Each lane limits every session of a capped key, so that all together get half a second of the cap as credit (`CapShare`).

**Test.** `FairShareTest.gatewayThatBurstsBeforeItIsOpenLosesNothingUnderASmallCap` and `idleGatewaysThatBurstAtOnceLoseNothingUnderASmallCap`.

**Cost.** `publishAsync` may hold its caller at the start, for up to a second. One busy connection among 400 idle ones of its key gets 1.25 ms of the cap in each commit, and so may stay below the cap.

What a gateway accepted before its cap was set, or in an outage at its start, must still drain, and may time out.

An independent check of that fix found that a connection divided its room only among the gateways whose backlog its thread had seen, so many that burst in one instant each took all of it.
Under 16 KiB of credit it is now divided among all that the connection has ever opened, which holds a lone busy caller sooner (`gatewaysThatStartTogether...` and `openGatewaysOfOneConnection...` in `FairShareTest`).

## `pub` took two timeouts

The stop at 8 KiB outlived its reason, as the library had come to hold its callers itself. In an outage, a new `pub` left the rest of its input unread for one timeout, and each line then had another.
The audit's `previous-release` saw 11.2 s for a timeout of 5 s, against promise 5. The stop is deleted, so input now lies unread for a second at most (`FaultsIT.pubThatStartsInAnOutage...`: 6.06 s from the first outcome to the last before, with a timeout of 6 s).

We did not fail the waiting lines together with the first, as `pub` cannot know when they were written. The price is the library's: under a small cap, a `pub` that has heard from no leader within that second accepts more than the cap lets through in time.
