#!/usr/bin/env python3
"""A cleaner empties the shared-memory folder. The nodes make their witnesses and inboxes again, but not their streams, so a
live subscriber with --via shm gets nothing.   --control: nothing is removed."""
import glob, os, time
import klib


def case():
    with klib.Cluster(election_timeout="500ms", one_host=True) as c:
        c.found()
        for path in [] if klib.CONTROL else glob.glob(c.memory(0) + "/*/*"):
            os.unlink(path)
        time.sleep(3)
        sub = c.open("sub", "--json", "--via", "shm")
        klib.until(lambda: c.pub(1, ["order"], "--via", "shm") and (sub.lines or sub.process.poll() is not None), 25, step=1)
        return not sub.lines, "`pub --via shm` works; `sub --via shm` printed %d messages, and said %r; the folder has %s; `status` shows %s" % (
            len(sub.lines), c.log("clients").strip(), sorted({p.rsplit(".", 1)[1] for p in glob.glob(c.memory(0) + "/*/*")}), [n["role"] for n in c.status()["nodes"]])


klib.main(case)
