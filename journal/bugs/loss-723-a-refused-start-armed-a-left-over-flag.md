# loss-723: a refused start armed a left-over flag again

**Found by** an independent check of loss-440's fix.

**How it showed.** Someone typed `kestrel node` beside the running node, and was told that the folder is in use. The `--accept-loss` in the service's file then counted again, and gave the stream up when the hosts came back with their folders unmounted.

**Cause.** A start without the flag removed the flag's marks before anything had been checked. The fix for a trial `restore` had missed the same mistake here.

**Fix.** The marks go only once the node has opened its folder and its ports.

**Test.** `LeftOverFlagIT`, which now has the stray command.

**Cost.** None.
