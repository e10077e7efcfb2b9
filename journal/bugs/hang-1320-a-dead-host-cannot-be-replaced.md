# hang-1320: after a power loss that one added member's host does not survive, the cluster can never have three voters again

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** A power loss, after which one host and its address are gone. That host is no founder, so any host has been replaced before, and the cluster file has addresses and not names.
1. Replace node 2 by node 3, as the runbook says. Kill all three, reboot 0 and 1, and leave 3 dead.
2. Vouch for 0 and 1 with `--trust-disk`, as recovery.md says. There is no other way on: a new host cannot be node 3, and there is no leader to add it.
3. Add node 4 on a new host. It catches up.
   - `member promote 4` is refused: "not every other voter has recorded that; start them all".
   - `member remove 3` is refused: "A cluster needs 3 voters".
   - Node 3 does not join at a new address that every cluster file has under `added`, as its peers go by the log.
   - `--accept-loss --voters 0,1,4` logs "The cluster can go on as it is, so --accept-loss changes nothing".

**How it showed.** 2 of 2 runs. In the control the host dies with no power loss, and both changes succeed.

**Cause,** with the lines of 2acda214. A disk that was vouched for stays unconfirmed until *every* other voter has saved its number (Quorum.java:293), and no voter may be promoted or removed until then (LeaderMembers.java:111). The voter that is awaited is the one whose loss made the operator vouch.
The procedure for a new address covers only founders, and LossAcceptance.java:260 refuses the last resort. With five voters, by reading, the dead ones cannot be removed either.

**The fix that the check proposes.** Let an added member take a new address as a founder does, with an entry under `added` that overrules the log's until a leader has logged it. Its empty disk then confirms the others by the present rule. That also makes the vouching needless if a new host is at hand.
Do not simply drop the check in `LeaderMembers`: it keeps a copy's original from making a majority with the absent voter.

**Test.** [Its case](../../verification/known-issues/bugs/dead-host-cannot-be-replaced.py) is expected to fail.
