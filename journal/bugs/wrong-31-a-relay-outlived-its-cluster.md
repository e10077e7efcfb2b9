# wrong-31: a relay served the stream of a cluster that had been formatted again

**Found by** an independent check of 3303f0c2, by reading; then shown in the simulator.

**How it showed.** Every node was emptied and formatted with the same cluster file, while a relay ran on. It called itself current, and gave new subscribers the old stream at the new one's positions.
Once the new stream had passed its copy, it relayed nothing more.

**Cause.** A source that ends before a relay's copy was taken to be trailing, and a batch that does not join to be one source's damage.

**Fix.** A relay drops its copy, warns, and starts again, if a majority confirms a shorter stream after the relay got that copy, or if nothing joins it for a second.

**Test.** `CurrentSourceTest.relayThatOutlivesItsClusterServesTheStreamOfTheOneThatIsFormattedInItsPlace`.

**Limit.** Nothing but its bytes names a stream. Until the new cluster answers, the relay serves the old one, as in any outage. Subscribers that had read from the old stream get nothing of the new one, [are told so](hang-99-subscribers-outlived-their-cluster.md), and must be restarted.
