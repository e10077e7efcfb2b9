"""Five gateways share one key for five client IDs. Four lose their path to the leader, and reach both followers.

With --control each has a key of its own."""
from cluster import CONTROL, Cluster, Verdict, all_sequenced, main, need, until
from network import drop, own_network, sh

CUT = 4


def scenario() -> Verdict:
    c = Cluster().found()
    keys = [c.key(f"gateway-{n}", "publish", "--client=10-14") for n in range(5 if CONTROL else 1)]
    gateways = []
    # Their ports tell the gateways apart. The range belongs to the case's own namespace.
    for n in range(5):
        sh(f"echo {20000 + 100 * n} {20099 + 100 * n} > /proc/sys/net/ipv4/ip_local_port_range")
        gateways.append(c.client("pub", "--client", 10 + n, "--key", keys[n % len(keys)], "--via=udp"))
        need(all_sequenced(gateways[-1].ask(["order"])), "a gateway did not publish")
    sh("echo 30000 40000 > /proc/sys/net/ipv4/ip_local_port_range")
    first = c.port + 20 * c.leader()
    leaders, theirs = f"{first}-{first + 19}", f"20000-{19999 + 100 * CUT}"
    drop(f"udp dport {leaders} udp sport {theirs}", f"udp sport {leaders} udp dport {theirs}")

    def unserved() -> int:
        for gateway in gateways:
            gateway.send(["order"])
        return sum(all(line["outcome"] != "sequenced" for line in gateway.lines[1:]) for gateway in gateways)

    until(lambda: unserved() == 0, 30, 0.5)
    left = unserved()
    return left > 0, f"{CUT} of 5 gateways cannot reach the leader; {left} were not served in 30 s"


own_network()
main(scenario)
