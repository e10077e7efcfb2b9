# Power cuts on the new disk path

**Question, written before any machine was borrowed.** The log is now written with direct, polled writes that stop at a block's end, into spare or recycled files.
Does that path, or any of its fallbacks, lose an acknowledged message when power is cut? Killing processes on one machine cannot tell, because the page cache survives them.
Five machines for nodes, and one for the clients and their records, are the fewest that can cut any part of a cluster of five.
