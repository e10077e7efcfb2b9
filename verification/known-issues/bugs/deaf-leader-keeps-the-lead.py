"""The leader's host receives nothing from the network, but can send. A gateway on that host goes on publishing.

Another node must lead within about one election timeout, which is 2 s here. With --control that gateway is idle."""
import threading
import time

from cluster import CONTROL, KESTREL, Verdict, main, need, until
from network import Lan, drop, own_network


def scenario() -> Verdict:
    c = Lan(election_timeout="2s").found()
    c.fill(1, 10)
    leader = c.leader()
    others = [n for n in range(3) if n != leader]
    flags = ["--client=2", "--json", "--timeout=30s", f"--cluster={c.node_file(leader)}"]
    local, remote = c.spawn(*c.on(leader), KESTREL, "pub", *flags), c.client("pub", "--client", 3)
    need(local.ask(["first"], 30) and remote.ask(["first"], 30), "the gateways did not start")

    def trickle() -> None:
        while not CONTROL:
            time.sleep(0.1)
            local.send(["tick"])

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(2)
    need(c.leader() == leader, "the lead moved")
    drop('iifname "eth0"', on=c.on(leader))
    began = time.monotonic()
    remote.send(["during"])
    need(until(lambda: any(c.metrics(n).get('role{role="leader"}') for n in others), 30), "nobody took over in 30 s")
    took = time.monotonic() - began
    return took > 6, f"another node led after {took:.1f} s, which is {took / 2:.1f} election timeouts"


own_network()
main(scenario)
