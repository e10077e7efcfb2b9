#!/usr/bin/env python3
"""Two accounts share a folder of snapshots. A copy must start from a sound one, though another account has written there. Needs root. --control makes those files readable."""
import sys; sys.dont_write_bytecode = True
import glob, os, shutil
from connlib import CONTROL, Cluster, Program, main, need, until


def scenario() -> tuple[bool, str]:
    cluster = Cluster().found()
    key = cluster.key("service", "--role", "publish-subscribe", "--read", "all", "--client", 900)
    os.environ["KESTREL_JAR"] = shutil.copytree("target/run", cluster.dir + "/run") + "/kestrel.jar"
    command, folder = cluster.java("Counter", "-XX:-UsePerfData"), cluster.dir + "/snapshots"
    os.mkdir(folder)
    os.chown(folder, 0, 61000)
    os.chmod(folder, 0o2770)
    os.chmod(cluster.dir, 0o755)

    def start(user: int) -> Program:
        own_key = shutil.copy(key, "%s.%d" % (key, user))
        os.chown(own_key, user, 61000)
        shell = ["sh", "-c", 'umask 002; cd /; exec "$@"', "sh"]
        return cluster.spawn(["setpriv", "--reuid=%d" % user, "--regid=61000", "--clear-groups", *shell, *command, cluster.file, own_key, folder])

    def snapshots(user: int) -> list[str]:
        return [path for path in glob.glob(folder + "/*.snapshot") if os.stat(path).st_uid == user]
    for user in (61001, 61002):
        cluster.pub(12, ["order"])
        copy = start(user)
        need(until(lambda: snapshots(user) or copy.ended(), 40), "no snapshot: %s" % copy.errors[:3])
        if copy.ended():
            need(user == 61002 and copy.said("Cannot load a snapshot"), "the copy stopped: %s" % copy.errors[:3])
            return True, "the second account's copy cannot start: " + copy.said("Cannot load a snapshot")[0]
        copy.stop()
        for path in snapshots(user) if CONTROL else ():
            os.chmod(path, 0o664)
    return False, "both accounts' copies started"


main(scenario)
