# The runbook, and how its procedures were tried

The runbook had grown to 6,600 words in the order of writing. It began with deployment, had no section for "no leader" or "slow", and most alerts pointed nowhere.
One step of accepting a loss had twelve lines of special cases.

It now starts with four commands and a table of symptoms. Deployment, monitoring and recovery have pages of their own. The special cases of a loss became a table that is looked up by what the log says.
Every alert has a `runbook` annotation, which `DocumentsTest` resolves. `RunbookIT` takes the four commands from the tarball's own copy of the page, and runs them against a cluster with a flooding gateway, a slow reader and a slow disk.

The page's other `kestrel` commands were run from the tarball against such a cluster, except `claim-store` and `key cap`, which have tests. Its `systemctl` and `journalctl` commands were not run again.

## The drill

`sudo ops/drill cli/target/kestrel-*.tar.gz` repeats the deployment and the procedures in the table below. It ran on one shared 32-core machine, with the release
archive and an unprivileged user. Each host was a network namespace with its own `/dev/shm`, and a gateway on a fourth
offered up to 20,000 messages a second throughout. After each procedure, all three nodes had every acknowledged message
at its position, once and in order.

| procedure | what was seen |
|---|---|
| restart every node | every message acknowledged; the longest wait for an answer was 19 to 44 ms in four drills |
| [replace a dead leader's host](../docs/runbook.md#change-the-members), at a new address | every message acknowledged; the longest wait, with the fail-over, was 215 ms in one drill on four busy cores |
| five voters, and three again | every message acknowledged; the longest wait was 61 ms in that drill |
| two standbys and an empty host take over from an idle site | a new leader after 18 s, with every message in place |
| power loss | it waited for the third node, and went on with that, with an empty one (one drill), or with `--trust-disk` |
| every disk full | publishing failed for room, and resumed after either remedy |
| one follower's disk full | it waited, and caught up by itself; every message acknowledged |

Accepting a loss is not in the drill, but in `verification/audit/run`, and changing the nodes' key is in `KeysIT`.
Upgrades, backups and moving the store were tried by [independent checks](checks-of-the-fixes.md).

What that leaves out:

- **Power** was cut by `kill -9` and emptying `/dev/shm`, which loses no unsynced write. The simulator does that, and so did [a run on separate machines](audit-kit.md#on-separate-machines).
- **The full disks** were a small tmpfs each.
- **systemd** does not run the drill's nodes: it sends the same signals itself. The unit was tried once by hand, in three
  `systemd-nspawn` containers (Debian 12, systemd 252), with the commands of the first two procedures but `doctor`. Each leader
  handed over as it stopped, each node came back in good standing at once, one that was killed was restarted, and all
  60,000 messages published meanwhile were at their acknowledged positions.
- **Grafana** has not drawn the dashboard. `ops/check-monitoring` ran each of its queries against Prometheus 2.42 as it
  scraped a live cluster, loaded the 15 rules that there were then, and saw the three fire that should when two nodes die. That cluster has
  no cold tier: its two alerts have fired only on made-up series, in `ops/alerts-test.yml`, as have the three later ones, for a node that is cut off, the wait for the cold tier, and a forged segment.
