#!/usr/bin/env python3
"""A SoupBinTCP gateway has logged in, and sent nothing yet. Its key is replaced and the old one revoked. It logs in with its name and the new key.
Nobody has replaced it, so it must not be told to stop. --control: it had sent one message."""
import struct, time, rig
def trial():
    with rig.Cluster(election_timeout="500ms") as c:
        old, new, port = c.user("old", "publish", 7), c.user("new", "publish", 7), c.relay()
        s, n = rig.Soup(port, old, "7", 1), 1
        if rig.CONTROL:
            s.send(b"U", struct.pack(">q", 1) + b"x"); s.next(); n = 2
        c.run("key", "revoke", c.key("old"))
        s.close()
        t = rig.Soup(port, new, s.name, n)
        return t.rejected is not None, f"login with the name {s.name}: rejected {t.rejected}, {t.debug!r}"
rig.judge(trial)
