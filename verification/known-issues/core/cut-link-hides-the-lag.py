#!/usr/bin/env python3
"""Node 2's clock is an hour behind, its link to node 0 is broken, and it comes to lead. Every node runs throughout. The link is
then mended. No message that is younger than the retention may expire. --control stops node 0 instead, which loss-16's fix covers."""
from corelib import *
RETENTION = 30
SLOW = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t); if (!r && c == CLOCK_REALTIME) t->tv_sec -= 3600; return r; }"""


def body():
    with Cluster(3, election_timeout="200ms", retention="%ds" % RETENTION) as c:
        c.start(0); c.start(1)
        wait(lambda: c.get(0, "metrics") and c.get(1, "metrics"), 30)
        # Node 2 alone gets a shim with the slow clock in it.
        os.rename(c.dir + "/faults.so", c.dir + "/plain.so")
        open(c.dir + "/slow.c", "w").write(SLOW)
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", c.dir + "/faults.so", HERE + "/faults.c", c.dir + "/slow.c", "-ldl"], check=True)
        c.start(2)
        if not wait(c.all_ready, 60):
            raise HarnessError("no cluster")
        os.rename(c.dir + "/plain.so", c.dir + "/faults.so")
        def lead(n):
            if not wait(lambda: c.leader() == n or c.run("step-down", "--to", n) and False, 30):
                raise HarnessError("node %d does not lead" % n)
        lead(1)
        c.publish(1, ["first"])
        if CONTROL:
            c.kill(0)
        else:
            c.cut(0, [2]); c.cut(2, [0])
        lead(2)
        end = time.time() + RETENTION
        while time.time() < end:
            c.publish(1, ["tick"]); time.sleep(1)
        if c.leader() != 2:
            raise HarnessError("node 2 did not stay the leader")
        sent = time.time()
        acks = c.publish(2, ["x" * 50000] * 300, "20s")
        if len(acks) != 300:
            raise HarnessError("a publish failed")
        c.cut(0, []); c.cut(2, [])
        CONTROL and c.start(0)
        wait(c.all_ready, 15); time.sleep(3)
        done = c.run("sub", "--from", "start", "--to-end", "--json")
        got = {json.loads(line).get("position") for line in done.stdout.splitlines()}
        age = time.time() - sent
        if age >= RETENTION or done.returncode:
            raise HarnessError("too slow to judge, or the replay failed: " + done.stderr)
        say("starts, MiB:", [min(int(f[:16], 16) >> 20 for f in os.listdir(c.data(n)) if f.endswith(".segment")) for n in range(3)])
        gone = [a for a in acks if a["position"] not in got]
        return bool(gone), "%d of 300 messages that were acknowledged under %d s ago have expired, with a retention of %d s" % (len(gone), age + 1, RETENTION)


main(body)
