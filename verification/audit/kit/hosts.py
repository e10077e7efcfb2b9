"""Where nodes and clients run: on loopback, in network namespaces that are made for a scenario, or on given hosts."""
import collections
import contextlib
import os
import random
import shlex
import socket
import subprocess
from collections.abc import Container
from pathlib import Path

# `prefix` is the command that runs another on the host. `folder` and `launcher` are paths there.
Host = collections.namedtuple("Host", "address prefix launcher folder")
# Node i runs on host i, counted round. Clients run on this machine, behind `client_prefix`.
Site = collections.namedtuple("Site", "hosts client_prefix")

PORTS_PER_NODE = 20
PORTS_PER_SCENARIO = 7 * PORTS_PER_NODE


class Skipped(Exception):
    """The scenario cannot run here."""


def on_loopback(launcher, folder):
    return Site([Host("127.0.0.1", [], launcher, folder)], [])


def on_given_hosts(names, template, launcher, folder):
    """A name is HOST, or HOST=ADDRESS if the others reach it by something else than `template` does."""
    pairs = [name.partition("=")[::2] for name in names]
    return Site(
        [
            Host(socket.gethostbyname(address or host), shlex.split(template.format(host=host)), launcher, folder)
            for host, address in pairs
        ],
        [],
    )


@contextlib.contextmanager
def on_private_loopback(name, launcher, folder):
    """Nodes and clients share one namespace, so that a firewall's rules reach nothing else on the machine."""
    with in_namespaces(name, launcher, folder, hosts=0) as site:
        yield site._replace(hosts=[Host("127.0.0.1", site.client_prefix, launcher, folder)])


@contextlib.contextmanager
def in_namespaces(name, launcher, folder, hosts=3):
    """Hosts on a bridge. The bridge and the clients get a further namespace, not the machine's own."""
    spaces = [f"kestrel-audit-{name}-{part}" for part in ("clients", *range(hosts))]
    hub, made = spaces[0], []
    try:
        try:
            for space in spaces:
                ip(f"netns add {space}")
                made.append(space)
                ipv6 = Path("/proc/sys/net/ipv6/conf/default/disable_ipv6")
                if ipv6.exists():  # IPv6 would announce each link by multicast.
                    ip(f"netns exec {space} sh -c 'echo 1 >{ipv6}'")
                ip(f"-n {space} link set lo up")
            ip(f"-n {hub} link add name bridge0 up type bridge mcast_snooping 0")
            ip(f"-n {hub} address add 10.213.0.100/24 dev bridge0")
            for i, space in enumerate(spaces[1:]):
                ip(f"-n {hub} link add name port{i} up master bridge0 type veth peer name eth0 netns {space}")
                ip(f"-n {space} address add 10.213.0.{i + 1}/24 dev eth0")
                ip(f"-n {space} link set eth0 up")
        except (OSError, subprocess.CalledProcessError) as refusal:
            reason = (getattr(refusal, "stderr", "") or str(refusal)).strip()
            raise Skipped(f"network namespaces cannot be made here, which takes root and iproute2: {reason}") from None
        yield Site(
            [
                Host(f"10.213.0.{i + 1}", ["ip", "netns", "exec", space], launcher, folder)
                for i, space in enumerate(spaces[1:])
            ],
            ["ip", "netns", "exec", hub],
        )
    finally:
        for space in made:
            ip(f"netns delete {space}")


def ip(arguments):
    subprocess.run(["ip", *shlex.split(arguments)], check=True, capture_output=True, text=True)


def run_script(host, script):
    """The script goes over standard input, so that it is quoted alike for `ssh` and for `ip netns exec`."""
    return subprocess.run(
        [*host.prefix, "bash", "-s"],
        input=f"{{\n{script}\n}}\n",
        capture_output=True,
        text=True,
        errors="replace",
        timeout=120,
    )


def free_port_block(ports: range, taken: Container[int]) -> int:
    """Returns the first port of a block that is free on this machine. The choice is random, so two runs rarely meet."""
    firsts = list(range(ports.start, ports.stop - PORTS_PER_SCENARIO + 1, PORTS_PER_SCENARIO))
    random.Random(os.urandom(8)).shuffle(firsts)
    for first in firsts:
        if first not in taken and all(map(is_free, range(first, first + PORTS_PER_SCENARIO))):
            return first
    raise SystemExit(f"no block of {PORTS_PER_SCENARIO} ports is free; give a wider range with --ports.")


def is_free(port):
    try:
        for kind in socket.SOCK_DGRAM, socket.SOCK_STREAM:
            with socket.socket(socket.AF_INET, kind) as probe:
                probe.bind(("", port))
        return True
    except OSError:
        return False
