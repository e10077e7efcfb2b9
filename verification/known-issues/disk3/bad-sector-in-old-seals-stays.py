#!/usr/bin/env python3
"""A bad sector in a block of a follower's seals that is no longer being written. --control overwrites it with rubbish instead."""
from corelib import *


def body():
    with Cluster(3, cold=True, election_timeout="100ms", disk_budget="12MiB") as c:
        c.found()
        node, name = (c.leader() + 1) % 3, "0000000000000000.imprints"
        c.publish(1, ["x" * 50000] * 1000, "30s")
        time.sleep(2)
        c.kill(node)
        if CONTROL:
            with open(f"{c.data(node)}/{name}", "r+b") as f:
                f.write(os.urandom(4096))
        else:
            c.bad_sector(node, name, 0)
        c.start(node)
        if not wait(c.all_ready, 30):
            raise HarnessError("no restart")
        c.publish(1, ["x" * 50000] * 300, "30s")
        time.sleep(12)
        warnings = c.log(node).count("nothing more can expire")
        c.kill(node)
        d = subprocess.run(["./kestrel", "verify", "--data", c.data(node)], capture_output=True, text=True,
                           env=dict(os.environ, LD_PRELOAD=c.dir + "/faults.so", FAULT_FILE=f"{c.dir}/ctl{node}", FAULT_DIR=c.data(node)))
        return bool(d.returncode), f"verify --data exits {d.returncode} {d.stderr.strip()}; {warnings} warnings that nothing more can expire"


main(body)
