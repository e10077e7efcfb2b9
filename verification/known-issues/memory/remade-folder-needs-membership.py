#!/usr/bin/env python3
"""The nodes run as an ordinary user, and root has given their shared-memory folder the gateways' group and 2750, as docs/security.md says.
A cleaner removes it. A gateway with --via shm must be served again. --control: the nodes' user is a member of that group. Needs root."""
from klib import *
NOBODY, SERVICE = 65534, 1


def as_service(popen):
    def start(command, **more):
        if "node" in command[:3]:
            more.update(user=SERVICE, group=SERVICE, extra_groups=[NOBODY] if CONTROL else [], env=dict(more.get("env") or os.environ, KESTREL_JAR=jar()))
        return popen(command, **more)
    return start


def case():
    with Cluster(one_host=True, election_timeout="500ms") as c:
        c.found()
        folder, = glob.glob(c.memory(0) + "/*")
        for n in range(3):
            c.kill(n, signal.SIGTERM)
        subprocess.run(["chown", "-R", "%d:%d" % (SERVICE, SERVICE), c.dir, c.shm], check=True)
        os.chown(folder, -1, NOBODY), os.chmod(folder, 0o2750)
        subprocess.Popen = as_service(subprocess.Popen)
        for n in range(3):
            c.start(n)
        c.settle()
        key = c.dir + "/gateway.key"
        c.must(c.run("key", "add", "--role", "publish", "--out", key))
        os.chown(key, NOBODY, NOBODY)
        for path in c.dir, c.dir + "/c", c.shm, c.memory(0), c.file():
            os.chmod(path, 0o755)
        user = dict(user=NOBODY, group=NOBODY, extra_groups=[])

        def pub():
            done = subprocess.run(["./kestrel", "pub", "--cluster", c.file(), "--key", key, "--client", "7", "--via", "shm"], input="order\n",
                                  capture_output=True, text=True, env=dict(os.environ, KESTREL_JAR=jar()), **user)
            return done.returncode, (done.stdout + done.stderr).strip()
        before = pub()
        if before[0]:
            raise Harness("it is not served at first: " + before[1])
        subprocess.run(["rm", "-rf", folder])
        time.sleep(3)
        say(oct(os.stat(folder).st_mode), os.stat(folder).st_gid, sorted(os.listdir(folder)))
        say([line for n in range(3) for line in c.log("node%d" % n).splitlines()[-1:]])
        after = pub()
        return after[0] != 0, "afterwards the gateway is told: " + after[1]


main(case)
