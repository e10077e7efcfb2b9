# A copy on a full host

**The problem.** slow-14: in the audit's rolling restarts at 2M messages a second, a node that returned copied at 25 to 330 MB/s, against a stream of 278.
[The next node then stopped](slow-new-files.md#the-audit-on-these-changes) while that one was 2 GB behind, and nothing was committed until the copy had ended.

## A stop that waits

A node that gets SIGTERM now asks the voters how far their logs go. If they are a majority only with one that is over half a segment behind, it stays for up to 15 s.
With the audit's load on 32 cores, two nodes were restarted in turn. Without the wait nothing was committed for 5 s, in one run. With it, no second of five runs had less than 120 MB.
