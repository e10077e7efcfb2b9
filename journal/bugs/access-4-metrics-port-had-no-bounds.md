# access-4: requests to the metrics port cost elections, and blocked `/ready`

**Found by** an independent check of 9013643, with no key.

**How it showed.** Fifty requests a second with headers of 300 KB had a healthy leader voted out. Two half-sent requests kept `/ready` from answering. A Prometheus
that prefers protobuf got status 200 and no metrics.

**Cause.** The JDK's HTTP server kept headers on the node's heap, where large arrays force full collections, and blocked one of two threads on each request.
The library's handler chose a format whose writer is not shipped.

**Fix.** One thread that never blocks, and keeps 32 bytes of a request. Bytes, time, connections and pages a second are all bounded. The page is always in the text format.

The first form called the library's writer for each metric, and each call left 16 KB in the old generation, so that ordinary scrapes forced full collections.
A second independent check found that. The page is now written directly.

**Test.** `MetricsServerTest`.

**Cost.** No keep-alive, compression, OpenMetrics or filtering by name. A scrape beyond 20 a second waits for the next page.
