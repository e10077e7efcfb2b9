# other-553: `Via.UDP` went through a relay's shared memory

**Found by** an independent check of 2467017b.

**How it showed.** With `publish_relay` set, `pub --via udp` used that relay, though `Via.UDP` is said to insist on UDP.

**Cause.** Only `Via.SHM` ruled a relay out. `chaos`, `bench` and the audit relied on that to pass over the nodes on their one machine.

**Fix.** Only `Via.AUTO` uses a relay. Those tools now hide the nodes' inboxes from such connections (`OneInboxMemory`).

**Test.** `ForwardingTest.gatewayThatInsistsOnUdpUsesNoRelaysMemory`.

**Cost.** A relay's SoupBinTCP publishers use `Via.UDP`, and so go straight to the leader.
