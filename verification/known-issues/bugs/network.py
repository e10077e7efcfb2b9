"""Hosts in namespaces that link to nothing else. They need root and iproute2, and their firewalls nftables."""
import os
import subprocess
import sys
from collections.abc import Sequence

from cluster import HERE, Cluster, Program, need, until

NET = "198.18.0."
MTU = 1500


def own_network() -> None:
    """Runs the case again in namespaces of its own for the network and for mounts, with only loopback."""
    if "OWN_NETWORK" not in os.environ:
        command = ["unshare", "-nm", "--propagation=private", sys.executable, *sys.argv]
        os.execvpe("unshare", command, dict(os.environ, OWN_NETWORK="1"))
    sh("ip link set lo up")


def sh(command: str, on: Sequence[str] = (), stdin: str = "") -> None:
    need("OWN_NETWORK" in os.environ, "the case is not in namespaces of its own")
    done = subprocess.run([*on, "sh", "-ec", command], input=stdin, capture_output=True, text=True)
    need(done.returncode == 0, f"{command} failed: {done.stderr.strip()}")


def drop(*matches: str, on: Sequence[str] = ()) -> None:
    """From now on, that host does not receive what matches."""
    rules = "".join(f"{match} drop\n" for match in matches)
    sh("nft -f -", on, "table ip t { chain c { type filter hook prerouting priority -500;\n" + rules + "}\n}\n")


class Lan(Cluster):
    """Node n has a host of its own, at NET + (10 + n), on one bridge. The case and its clients are at NET + 1."""

    def __init__(self, mtu: int = MTU, cabled: Sequence[int] = (), **settings: object):
        """The links of the `cabled` hosts can be given a delay. That needs gcc and /dev/net/tun."""
        self.mtu, self.cabled = mtu, cabled
        self.hosts: dict[int, int] = {}
        self.cables: dict[int, Program] = {}
        sh(f"ip link add lan mtu {mtu} type bridge; ip addr add {NET}1/24 dev lan; ip link set lan up")
        super().__init__(False, 0, **settings)
        for n in range(3):
            self.add_host(n)

    def address(self, n: int) -> str:
        return f"{NET}{10 + n}:{self.port}"

    def on(self, n: int) -> list[str]:
        return ["nsenter", "-t", str(self.hosts[n]), "-n"]

    def add_host(self, n: int) -> None:
        self.hosts[n] = self.await_start("unshare", "-n", "sh", "-c", "echo {}; exec cat").process.pid
        if n in self.cabled:
            sh(f"gcc -O2 -pthread -o {self.dir}/cable-{n} {HERE}/cable.c")
            self.cables[n] = self.await_start(self.dir / f"cable-{n}", f"v{n}", "eth0")
        else:
            sh(f"ip link add v{n} type veth peer name eth0")
        link = f"mtu {self.mtu} txqueuelen 10000"
        sh(f"ip link set eth0 {link} netns {self.hosts[n]}; ip link set v{n} {link} master lan up")
        sh(f"ip link set lo up; ip addr add {NET}{10 + n}/24 dev eth0; ip link set eth0 up", self.on(n))

    def await_start(self, *command: object) -> Program:
        """Of a program that prints a line once it is ready."""
        program = self.spawn(*command)
        need(until(lambda: program.lines, 20, 0.01), f"{command[0]} did not start: {program.errors}")
        return program
