# other-291: under a small cap, messages failed with "no majority"

**Found by** an independent check of 2467017b.

**How it showed.** With a cap of 2KB, 179 of one `pub`'s 400 lines ended as unknown or refused.

**Cause.** A capped session's credit was at least 16 KiB, however small the cap and however many sessions shared it, so the client accepted more than could pass within its timeout. With that mended, eight sessions under 20KB still failed: each may make up for a lag of tens of kilobytes, and two starved the rest for 8 s.

**Fix.** A capped key's waiting sessions divide 100 ms of the cap as their credit. Under 160 KiB a second they take plain turns by bytes. The case still failed on real processes, because `pub` handed over all its input before its gateway had heard of any credit. It now stops at 8 KiB until the first outcome.

**Test.** `FairShareTest.gatewaysUnderASmallCapAreHeldBackAndLoseNothing` and `KeyChangesIT.pubUnderASmallCapLosesNothing`.

**Cost.** Under such a cap, a connection with several gateways gets one share. A gateway whose commits take over 100 ms stays below a small cap, as it did below a large one.

**Still open.** A program's gateway accepts up to 768 KiB before it is open, so that callers ride out an outage; a smaller room would hold every program back then. An idle session keeps its credit, so over a dozen that burst at once can still accept too much.
