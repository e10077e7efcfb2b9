# other-553: `Via.UDP` goes through a relay's shared memory

**Found by** an independent check of 2467017b.

**How it shows.** With `publish_relay` set, `pub --via udp` uses that relay, though `Via.UDP` is said to insist on UDP.

**Cause.** Only `Via.SHM` rules a relay out.

**Why it is open.** The fix is one condition in `NodeSession`, but `chaos` reaches its relays in just this way, and needs another first. That was not tried. A cluster file without the setting avoids it.

**Test.** `ForwardingTest.gatewayThatInsistsOnUdpUsesNoRelaysMemory`, which is expected to fail.
