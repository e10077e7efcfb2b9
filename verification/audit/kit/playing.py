"""Plays one scenario: makes its hosts and its cluster, and removes everything but the record afterwards."""
import contextlib
import os
import shutil
import traceback
from pathlib import Path

from kit import hosts
from kit.cluster import Cluster, Stuck


def play(scenario, launcher, folder, first_port, given_site):
    """Leaves the record in `folder`/record. Raises `Skipped` if the scenario cannot run here."""
    name = f"{os.getpid()}-{first_port}"
    with site_for(scenario, name, launcher, folder, given_site) as site:
        cluster = Cluster(name, site, launcher, folder, first_port)
        memory = Path(cluster.memory_folder("clients"))
        try:
            memory.mkdir(mode=0o700)
            play_to_the_end(scenario, cluster)
        finally:
            cluster.close()
            for leftover in memory.parent.glob(f"kestrel-audit-{name}-*"):
                shutil.rmtree(leftover, ignore_errors=True)


def play_to_the_end(scenario, cluster):
    cluster.observe("scenario", scenario.name)
    try:
        scenario.play(cluster)
    except hosts.Skipped:
        raise
    except Exception as trouble:
        cluster.observe("interrupted", str(trouble) if isinstance(trouble, Stuck) else traceback.format_exc())
    if cluster.loading:  # Even an interrupted scenario gets its closing replays, which may show what was lost.
        cluster.finish()


def site_for(scenario, name, launcher, folder, given_site):
    if "private loopback" in scenario.needs:
        return hosts.on_private_loopback(name, launcher, folder)
    if "namespaces" in scenario.needs or ("firewall" in scenario.needs and not given_site):
        return hosts.in_namespaces(name, launcher, folder)
    if given_site and "this machine" not in scenario.needs:
        return contextlib.nullcontext(given_site)
    return contextlib.nullcontext(hosts.on_loopback(launcher, folder))
