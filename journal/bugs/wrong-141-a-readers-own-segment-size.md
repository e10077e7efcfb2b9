# wrong-141: a reader with another `segment` was told that kept messages had expired

**Found by** an independent check of 2bccf5ee.

**How it showed.** A reader's cluster file lacked the nodes' `segment`. It was told too high an oldest position, and skipped 1,088 messages by starting there. With a size under 4 MiB, replays stalled and blamed the cluster.

**Cause.** An offer counts what has expired in segments, and the reader multiplied that by its own size. Nothing compared the two.

**Fix.** A feed's `Welcome` gives its size, and the reader goes by that. A subscriber whose strides differ from those of a node with a leader fails, and names the setting. At first any source's word counted, and a second check showed that one wrong relay or node then failed sound readers.

**Test.** `ReadersSegmentTest`.

**Cost.** Four more bytes in that `Welcome`. Earlier builds ignore them.
