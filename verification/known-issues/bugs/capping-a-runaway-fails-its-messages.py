"""`kestrel pub` sends lines of 100 bytes as fast as it can, and its key is capped at 10KB meanwhile.

It should get only back-pressure. With --control the cap is set first."""
import re
import subprocess
import time

from cluster import CONTROL, KESTREL, Cluster, Verdict, main, need, until


def scenario() -> Verdict:
    c = Cluster(segment="16MiB").found()
    key, outcomes = c.key("runaway", "publish", "--client=12"), c.dir / "outcomes"
    if CONTROL:
        c.must("key", "cap", key, "10KB")
    lines = subprocess.Popen(["yes", "x" * 100], stdout=subprocess.PIPE)
    command = [KESTREL, "pub", "--client=12", f"--key={key}", "--via=udp", "--json", f"--cluster={c.file}"]
    with outcomes.open("w") as out:
        c.children += [lines, subprocess.Popen(command, stdin=lines.stdout, stdout=out, stderr=out)]
    need(until(lambda: outcomes.stat().st_size > 100, 20, 0.05), "the gateway did not start")
    c.must("key", "cap", key, "10KB")
    time.sleep(0.3)
    with outcomes.open() as printed:
        need(set(re.findall(r'"outcome":"(\w+)', printed.read())) == {"sequenced"}, "messages failed before the cap")
        time.sleep(21)
        since = need(re.findall(r'"outcome":"(\w+)', printed.read()), "no outcome came")
    need(c.healthy(10), "the cluster is not healthy")
    refused, unknown = since.count("refused"), since.count("unknown")
    return refused + unknown > 0, f"in 21 s under the cap, {refused} were refused and {unknown} unknown"


main(scenario)
