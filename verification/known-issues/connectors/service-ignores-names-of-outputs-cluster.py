#!/usr/bin/env python3
"""A service must follow a node of its outputs' cluster whose name gets a new address. --control restarts that node at its old address."""
import sys; sys.dont_write_bytecode = True
import os, signal, tempfile, time
from connlib import CONTROL, Cluster, main, need, until

NAMES = ["out0.test", "out1.test", "out2.test"]


def scenario() -> tuple[bool, str]:
    hosts = tempfile.NamedTemporaryFile()  # Every JVM resolves names from this file alone.
    resolver = "-Djdk.net.hosts.file=" + hosts.name
    os.environ["KESTREL_JAVA_OPTS"] += " " + resolver

    def write_hosts(moved: int) -> None:
        with open(hosts.name, "w") as out:
            out.writelines("127.0.0.%d %s\n" % (3 if n == moved else 2, name) for n, name in enumerate(NAMES))
    write_hosts(-1)
    inputs, outputs = Cluster().found(), Cluster(offset=100, names=NAMES).found()
    keys = [cluster.key("service", "--role", "publish-subscribe", "--read", "all", "--client", 900) for cluster in (inputs, outputs)]
    command = inputs.java("Counter", resolver, "-Dsun.net.inetaddr.ttl=1") + [inputs.file, keys[0], inputs.dir + "/snapshots", outputs.file, keys[1]]
    copies = [inputs.spawn(command) for _ in range(2)]
    witness = outputs.client("pub", "--client", 5)
    witness.send("before")
    inputs.pub(12, ["order 1"])
    need(until(lambda: len(outputs.read("--client", 900)) == 1 and witness.lines and all(copy.lines for copy in copies), 30), "the service does not answer")

    node = (outputs.status()["leader"] + 1) % 3
    outputs.nodes[node].stop(signal.SIGTERM)
    write_hosts(-1 if CONTROL else node)
    outputs.start(node)
    need(outputs.healthy(), "the node did not rejoin")
    time.sleep(8)

    def leads() -> bool:
        outputs.run("step-down", "--to", node, check=False)
        return bool(outputs.status()["leader"] == node)
    need(until(leads, 20, 1), "the node did not take the lead")
    witness.send("after")
    need(until(lambda: len(witness.lines) == 2, 10) and witness.lines[1]["outcome"] == "sequenced", "an ordinary running publisher failed too")
    inputs.pub(12, ["order 2"])
    if until(lambda: len(outputs.read("--client", 900)) == 2, 45, 1):
        return False, "the service answered through the new leader"
    return True, "neither copy has published for 45 s, though a running `pub` has; %d run, and they said %s" % (
        sum(not copy.ended() for copy in copies), [line for copy in copies for line in copy.errors] or "nothing")


main(scenario)
