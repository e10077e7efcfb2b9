# The core that finishes writes

**Question, written before a machine was borrowed.** At the peak, does the tail of the log's writes remain when a node has a device to itself?
[Links between our machines](many-hosts.md) carry an eighth of the peak, so three machines could not run it. The least that can answer is one quiet machine of 32 cores, on which one node has the disk
to itself and decides every commit. The same script traces the full peak with each variant that is built.
