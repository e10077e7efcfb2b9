#!/usr/bin/env python3
"""`kestrel pub <&-` has no input, so it must publish nothing. --control gives it /dev/null instead."""
import sys; sys.dont_write_bytecode = True
import os, subprocess
from connlib import CONTROL, Cluster, main, payload


def scenario() -> tuple[bool, str]:
    cluster = Cluster().found()
    script = 'exec "$@" ' + ("</dev/null" if CONTROL else "<&-")
    done = subprocess.run(["sh", "-c", script, "sh", *cluster.command("pub", "--client", 12)], capture_output=True, text=True, timeout=100)
    first = [message for message in cluster.read("--to", 100_000) if "payload" in message]
    if not first:
        return False, "nothing was published, and pub exited %d" % done.returncode
    with open(os.environ["JAVA_HOME"] + "/lib/modules", "rb") as modules:
        is_jdk = modules.read(70_000).startswith(payload(first[0]))
    return True, "with no input, pub sequenced %d messages as client 12; the first %s the start of the JDK's lib/modules" % (
        done.stdout.count(" sequenced at "), "is" if is_jdk else "is not")


main(scenario)
