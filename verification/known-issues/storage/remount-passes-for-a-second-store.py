#!/usr/bin/env python3
"""While the nodes run, the second store's mount is changed to lead to the first store. With --control the nodes are then restarted."""
from slib import *


def scenario():
    c = Site(settings=dict(disk_budget="24MiB"))
    second = Mount(c, "second", c.folder("other"))
    c.set_all(cold_store=[c.cold, second.path])
    acks = c.found().segments(1, 1.5)
    need(c.tool("seal").returncode == 0, "seal failed")
    second.point(c.cold)
    if CONTROL:
        c.stop(0, 1, 2)
        c.start(0, 1, 2)
        need(c.healthy(), "the cluster did not return")
    if c.tool("seal", "--timeout", "15s").returncode != 0:
        need(any("same place" in c.log(n) for n in range(3)), "seal failed for another reason")
        return False, "one place under two names is refused"
    acks += c.segments(2, 30)
    need(c.tool("seal").returncode == 0 and c.tool("verify").returncode == 0, "seal or verify failed")
    need(until(lambda: not any(2 in c.files(n) for n in range(3)), 30), "nothing was recycled")
    for name in need([name for name in c.objects() if os.path.basename(name).startswith("%016x." % (2 * MIB)) and name.endswith(".zst")], "no object"):
        os.remove(name)
    time.sleep(5)
    lacking, _ = c.check(acks)
    return True, "seal and verify took one folder for two stores; after one segment is removed from the first, a replay lacks %d messages" % len(lacking)


main(scenario)
