#!/usr/bin/env python3
"""Node 2's clock is 25 s behind, with a retention of 25 s. Nothing is published for 27 s. The leader, node 0, is then killed,
300 messages are published, and it is started again. None of them may expire before it is 25 s old.
--control: a message a second takes the place of the quiet spell. --right-clock: quiet, but no slow clock."""
from corelib import *
RETENTION = 25
SLOW = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t); if (!r && c == CLOCK_REALTIME) t->tv_sec -= %d; return r; }""" % (0 if "--right-clock" in sys.argv else RETENTION)


def body():
    with Cluster(3, election_timeout="200ms", retention="%ds" % RETENTION) as c:
        c.start(0); c.start(1)
        wait(lambda: c.get(0, "metrics") and c.get(1, "metrics"), 30)
        os.rename(c.dir + "/faults.so", c.dir + "/plain.so")  # Node 2 alone gets a shim with the slow clock in it.
        open(c.dir + "/slow.c", "w").write(SLOW)
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", c.dir + "/faults.so", HERE + "/faults.c", c.dir + "/slow.c", "-ldl"], check=True)
        c.start(2)
        if not wait(c.all_ready, 60):
            raise HarnessError("no cluster")
        os.rename(c.dir + "/plain.so", c.dir + "/faults.so")
        if not wait(lambda: c.leader() == 0 or c.run("step-down", "--to", 0) and False, 30):
            raise HarnessError("node 0 does not lead")
        c.publish(1, ["first"])
        end = time.time() + RETENTION + 2
        while time.time() < end:
            CONTROL and c.publish(1, ["tick"])
            time.sleep(1)
        c.kill(0)
        sent = time.time()
        acks = c.publish(2, ["x" * 50000] * 300, "20s")
        if len(acks) != 300:
            raise HarnessError("a publish failed")
        last = c.run("sub", "--from", acks[-1]["position"], "--to-end", "--json").stdout.splitlines()[0]
        say("leader", c.leader(), "; the last stamp, less the time of sending, s:", json.loads(last)["time"] / 1e9 - sent)
        c.start(0)
        wait(c.all_ready, 15)
        while True:
            done = c.run("sub", "--from", "start", "--to-end", "--json")
            age = time.time() - sent
            if age >= RETENTION:
                raise HarnessError("too slow to judge")
            got = {json.loads(line).get("position") for line in done.stdout.splitlines()}
            gone = [a for a in acks if a["position"] not in got] if done.returncode == 0 else None
            if gone or (gone is not None and age > 16):
                break
            time.sleep(1)
        say("starts, MiB:", [min(int(f[:16], 16) >> 20 for f in os.listdir(c.data(n)) if f.endswith(".segment")) for n in range(3)])
        return bool(gone), "%d of 300 messages that were acknowledged under %d s ago have expired, with a retention of %d s" % (len(gone), age + 1, RETENTION)


main(body)
