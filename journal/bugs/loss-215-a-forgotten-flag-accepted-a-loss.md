# loss-215: a forgotten `--accept-loss` gave up a node that was only rebooting

**Found** by an independent check of 2467017b.

**How it showed.** The flag stayed in a service's file. Later one disk was lost while another host rebooted, and 100 of 300 acknowledged messages were given up.

**Cause.** The bare flag names history 0, so it held at every start until a first loss. Nothing recorded that it had served.

**Fix.** Once the cluster has gone on, the node writes `accept-loss-used-N`. With that file, the same flag gives up no absent member. A start without the flag removes it. The first plan kept it only in the data folder, but the lost disk may be that very one, so a copy lies beside the cluster file. If that folder cannot be written, the node warns, and the mark does not outlive the disk.

With every member present, a flag that was left still accepted a loss: see [loss-440](loss-440-a-left-over-flag-accepted-the-next-loss.md).

**Test.** `LeftOverFlagIT`.

**Cost.** An operator who needs the same flag twice in a row, with a node absent, must start the node once without it.
