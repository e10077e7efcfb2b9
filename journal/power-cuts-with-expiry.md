# Power cuts while the stream expires

**Question, written before the runs.** Release 0.3.0 writes orders to expire, size limits and the stream's start [as records of the log](expiry-in-the-log.md), and its disk writer has changed since [the last power cuts](power-cuts.md).
When one, two or all nodes lose power while segments expire, is an acknowledged message lost, does more go than was ordered, or does an expired message come back?
Killing processes on one machine cannot tell, because the page cache survives them. Three machines for nodes, and one for the clients and their records, are the fewest that can.
