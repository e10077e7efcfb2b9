#!/usr/bin/env python3
"""A live SoupBinTCP reader takes nothing for 5 s, in which a few messages come. It must be told before it is handed one that is stale.
--control: it does not stall."""
import time
import alib


def case():
    with alib.Cluster() as c:
        c.found()
        user = c.user("md", "subscribe")
        c.relay("--soup", "127.0.0.1:%d" % (alib.BASE + 191))
        reader = alib.Soup(alib.BASE + 191, user)
        c.pub(1, ["trade"] * 10)
        published = time.monotonic()
        for _ in range(0 if alib.CONTROL else 5):
            reader.send(b"R")
            time.sleep(1)
        if reader.next() != (b"S", b"trade"):
            raise alib.Harness("the reader got no message")
        age = time.monotonic() - published
        return age > 4 and not reader.debug, "it got a message that was %.1f s old, after the notices %s" % (age, reader.debug)


alib.main(case)
