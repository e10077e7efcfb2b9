# loss-441: snapshots of volumes led a drill's clients to the real cluster

**Found by** an independent check.

**How it showed.** Spare hosts were started on snapshots without `--from-backup`. They went on as after a power loss, and told their clients the address of the real standby.

**Cause.** A folder did not record the `nodes` that it last ran with.

**Fix.** `ballot` holds their checksum. If that has changed, a node on an intact disk starts only if its cluster file lists every added member of its log. A founder's new address passes that test, and a drill's file, which names no real host, does not.
We first meant to withhold the list from clients. But a subscriber also takes lists from the stream, so such nodes must not go on at all.

**Test.** `DrillBesideClusterTest.snapshotsOfVolumes...`, and `founderGetsANewAddress...` for the step that must still work.

**Cost.** `added` must be up to date when a founder gets a new address. A snapshot whose `ballot` was last written by 0.2.0 has no checksum, and no program can recognise it: that release put no founder's address in a folder, and does not need `added` in a founder's cluster file. So it equals the real folder at an upgrade after a reboot, which must start. It falls under [the assumption](../../docs/internals/assumptions.md#no-unannounced-rollback) that a backup is announced.
