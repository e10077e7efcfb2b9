#!/usr/bin/env python3
"""The idle follower's path to the store is slow (6 s an upload), which costs nothing, as the other follower uploads.
That one's path is then slow too, for 40 s at most, and mends. Publishers must get their rate again.
--control: the idle follower's path is sound. --leader: that follower is down, and the lasting slow path is the leader's."""
from corelib import *

SLOW_US = int(os.environ.get("SLOW_S", 6)) * 1_000_000


def body():
    with Cluster(3, cold=True, election_timeout="500ms", disk_budget="48MiB") as c:
        c.found()
        load = Load(c, gateways=4, seconds=200)
        load.rate(3e6)
        leader = c.leader()
        holder = wait(lambda: [n for n in range(3) if n != leader and c.metric(n, "upload_lease_held") == 1], 30)
        if not holder:
            raise HarnessError("no follower holds the lease")
        good, other = holder[0], 3 - leader - holder[0]
        slow = leader if "--leader" in sys.argv else other
        slow == other or c.kill(other)
        CONTROL or c.set(slow, UPLOAD_US, SLOW_US)

        def rate(seconds):
            before = load.position
            time.sleep(seconds)
            got = (load.position - before) / 1e6 / seconds
            say("MB/s %.2f" % got, "lease", [c.metric(n, "upload_lease_held") for n in range(3)])
            return got
        say("leader", leader, "uploader", good, "slow for good", slow)
        if rate(22) < 2:
            raise HarnessError("slow from the start")
        c.set(good, UPLOAD_US, SLOW_US)
        wait(lambda: c.metric(slow, "upload_lease_held") == 1, 40)
        c.set(good, UPLOAD_US, 0)
        say("the uploader's path is sound again")
        rates = []
        while len(rates) < 8 and not (len(rates) > 1 and min(rates[-2:]) > 2):
            rates.append(rate(10))
        if c.leader() != leader:
            raise HarnessError("the leader changed")
        late = sum(rates[-2:]) / 2
        return late < 1.5, f"{10 * len(rates)} s after the first uploader's path had mended, publishers got {late:.2f} MB/s of 3"


main(body)
