"""All hosts reboot on older snapshots of their volumes, with no flag.

A gateway that was acknowledged since keeps running, publishes first, and tells the leader of the rollback. Another
client then publishes. With --control the hosts reboot on their current volumes."""
import time

from cluster import CONTROL, Cluster, Verdict, all_sequenced, main, need, say


def scenario() -> Verdict:
    c = Cluster().found()
    c.fill(12, 5)
    c.snapshot_volumes(0, 1, 2)
    gateway = c.client("pub", "--client", 12, "--via", "udp")
    acks = gateway.ask([f"order {n}" for n in range(200)])
    need(all_sequenced(acks), "publishing failed")
    time.sleep(1)
    c.power_cut(rolled_back=() if CONTROL else (0, 1, 2))
    c.start(0, 1, 2)
    if not c.healthy(20):
        need(not CONTROL, "the cluster did not start")
        return False, "the cluster stopped"
    say("the gateway:", gateway.ask(["one more"]))
    time.sleep(3)
    others = c.pub(13, [f"other {n}" for n in range(200)])
    reused = [it for it in others if it["outcome"] == "sequenced" and it["position"] <= acks[-1]["position"]]
    if not reused:
        return False, "no position was used again"
    return True, f"a gateway reported that {len(c.missing(acks))} messages are gone, and {len(reused)} took their place"


main(scenario)
