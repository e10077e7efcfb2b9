"""A relay's host gets a new address while it runs, and its name follows.

The relay should serve there, or end, or say what is wrong. With --control the host gets its old address again."""
import re

from cluster import CONTROL, KESTREL, Verdict, main, need, until
from network import NET, Lan, own_network, sh

HOST = 7


def scenario() -> Verdict:
    c = Lan().found()
    c.add_host(HOST)
    c.hand_out_file(HOST)
    hosts, nsswitch = c.dir / "hosts", c.dir / "nsswitch"
    hosts.write_text(f"127.0.0.1 localhost\n{NET}17 relay-host\n")
    nsswitch.write_text("passwd: files\ngroup: files\nhosts: files\n")
    sh(f"mount --bind {hosts} /etc/hosts; mount --bind {nsswitch} /etc/nsswitch.conf")
    listen = f"relay-host:{c.port + 100}"
    relay = c.spawn(*c.on(HOST), KESTREL, "relay", "--cluster", c.node_file(HOST), "--listen", listen)
    c.fill(1, 5)

    def serves() -> bool:
        return len(c.replay("--relay", listen, "--timeout=5s").messages()) == 5

    need(until(serves, 60), f"the relay did not serve: {relay.errors}")
    before, ip = len(relay.errors), NET + ("17" if CONTROL else "71")
    sh(f"ip addr flush dev eth0; ip addr add {ip}/24 dev eth0", c.on(HOST))
    sh("ip neigh flush all")
    for n in c.hosts:
        sh("ip neigh flush all", c.on(n))
    hosts.write_text(f"127.0.0.1 localhost\n{ip} relay-host\n")
    if until(lambda: relay.ended() or serves(), 30):
        return False, "the relay serves or has ended"
    said = "".join(relay.errors[before:])
    told = re.search(r"(own|its|this host's) (address|name)|no longer has|" + re.escape(ip), said)
    return not told, f"after 30 s the relay runs but serves nobody, and has logged: {said or 'nothing'}"


own_network()
main(scenario)
