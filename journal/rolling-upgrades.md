# Rolling upgrades

Every upgrade so far was an outage. [Wire versions](wire-versions.md) and [sections](log-sections.md) had made room for growth, but nothing said when a later release may begin to use it.

| question | chosen | rejected, and why |
|---|---|---|
| What is the cluster's version? | The wire version, so there is one number. | A second number for the log would always move with the first. |
| Where does an older reader stop? | At the raise, and at any later checkpoint. | At the first record that it does not know: that may be days later, in the middle of trading, and after the list of old clients is forgotten. |
| When may a node use the new version? | Once the raise is committed. | From its append would do for records, which are cut with it, but not for files. |
| How does the leader know that all can follow? | Each member must answer a heartbeat that is later than the request, in a datagram whose header has that version. | The last greeting: a node that is down may have gone back since. |
| How is it asked for? | A datagram to the consensus thread, as for members. | The reserved request through a lane has no room for a verdict or a list. |
| How are old clients found? | Each node notes outdated sessions. A relay's readers renew their tickets at a node every 5 s, in datagrams that the relay forwards unchanged, so their versions show too. | Asking each relay: the cluster file need not list them. |

`--shut-out` is off by default because a raise stops older readers. A subscriber that only maps shared memory writes nothing, so it cannot be listed.

## Testing without a second release

A switch in the product that pretends to be a later version would share all its constants and generated codecs with the earlier one. So `verification/next-release/build` edits a copy of the sources and builds that.
A patch file would break whenever a neighbouring line changed, so each edit names one line. The build takes a minute on a busy host, and is kept until a source changes.

Giving *every* message a further field found a bug. An inquiry was padded to the exact size of its answer, and an answer is never longer than its inquiry. So a later node's four more bytes
pushed out its last counter, which was its version. Inquiries now have 128 bytes to spare.

**The simulator does not mix versions.** Two builds would need two class loaders, but the simulated world hands nodes its `Host`, `Network` and `Key`, which share a package with `Wire`, and its checks parse the log
with one build's `Frame`. `verification/next-release/chaos` mixes real processes of the two builds instead.
