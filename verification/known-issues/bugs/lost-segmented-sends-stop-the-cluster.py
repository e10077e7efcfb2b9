"""The nodes' network cards accept segmented UDP sends and lose them. Single datagrams up to the MTU pass.

The control has the same cards, with that offload turned off, for which it needs ethtool."""
from cluster import CONTROL, Verdict, main, need, say
from network import MTU, Lan, own_network, sh


def sequenced(c: Lan, client: int, count: int, size: int, timeout: str) -> int:
    lines = [f"{i}-".ljust(size, "x") for i in range(count)]
    return sum(ack["outcome"] == "sequenced" for ack in c.pub(client, lines, "--timeout", timeout, timeout=40))


def scenario() -> Verdict:
    c = Lan().found()
    c.fill(1, 3000, 200)
    for n in range(3):
        if CONTROL:
            sh("ethtool -K eth0 tx-udp-segmentation off", c.on(n))
        hook = f'type filter hook ingress device "v{n}" priority 0'
        rule = f"meta l4proto udp meta length > {MTU + 14} drop"
        sh("nft -f -", stdin=f"table netdev card{n} {{ chain c {{ {hook}; {rule}; }}; }}")
    need(sequenced(c, 2, 3, 50, "20s") == 3, "short messages do not get in")
    say("a first burst, which may be spent on finding out, got", sequenced(c, 3, 3000, 200, "5s"), "in")
    count = sequenced(c, 4, 3000, 200, "15s")
    has_ended = c.replay(timeout=30).code == 0
    replay = "ended" if has_ended else "did not reach its end"
    return count < 3000 or not has_ended, f"{count} of 3,000 messages got in, and a replay {replay}"


own_network()
main(scenario)
