#!/usr/bin/env python3
"""Two sessions resume one publisher at the same moment, many times over. One of each pair must be fenced. --control: both open anew."""
from flowlib import *


def test():
    with Cluster({"election_timeout": "1s"}) as c:
        c.found()
        done = subprocess.run(java_command("Pairs.java", c.file, 40, "open" if CONTROL else "resume"), capture_output=True, text=True, timeout=120)
        if done.returncode not in (0, 3):
            raise Harness(done.stdout + done.stderr[-1500:])
        print(done.stdout)
        return done.returncode == 3, done.stdout.splitlines()[-1]


main(test)
