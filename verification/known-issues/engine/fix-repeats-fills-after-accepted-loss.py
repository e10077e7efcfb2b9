#!/usr/bin/env python3
"""The results' cluster accepts a loss; --control formats it instead (wrong-422). To spare the host, the venue's two clusters take turns to run."""
import sys
sys.path.insert(0, "verification/known-issues/engine")
from fixlib import *
ALL = (0, 1, 2)


def scenario():
    v = Venue.__new__(Venue)
    r = v.results = Cluster(offset=100).found()
    r.key("engine", "--role", "publish-subscribe", "--read", "all", "--client", 900)
    r.key("fix", "--role", "subscribe", "--topic", 5)
    r.fill(1, 3)
    r.stop(*ALL)
    [r.backup(n, "old") for n in ALL]
    o = v.orders = Cluster().found()
    o.key("engine", "--role", "publish-subscribe", "--read", "all", "--client", 900)
    o.key("fix", "--role", "publish-subscribe", "--client", 5, "--topic", 5)
    v.dir, v.port = o.dir + "/venue", PORT_BASE + 200
    os.mkdir(v.dir)
    os.symlink(o.dir, v.dir + "/orders")
    os.symlink(r.dir, v.dir + "/results")
    with open(v.dir + "/fix.cfg", "w") as out:
        out.write(open("examples/fix.cfg").read().replace("9880", str(v.port)).rsplit("[SESSION]", 1)[0])
    copy = v.dir + "/fix-store/client-5.results"

    def use(cluster):
        (o if cluster is r else r).kill(*ALL)
        cluster.start(*ALL)
        need(cluster.healthy(), "no leader")

    def gateway():
        use(o)
        g = o.spawn(java(*map(os.path.abspath, glob.glob("examples/target/fix/*.jar"))) + ["io.kestrel.examples.venue.FixGateway", v.dir, v.dir + "/fix.cfg"])
        until(lambda: g.ended() or any(os.path.realpath(f).endswith(".results") for f in glob.glob("/proc/%d/fd/*" % g.process.pid)), 30, 0.05)
        use(r)
        if not until(lambda: g.said("accepts FIX") or g.ended(), 7):
            use(o)  # It asks where the orders end.
            until(lambda: g.said("accepts FIX") or g.ended(), 10)
            use(r)
        time.sleep(0.3)
        return g

    def show():
        return [(m[11], m[150], m[17], m.get(97)) for m in alice.reports()]

    engine = v.engine()
    o.kill(*ALL)
    g = gateway()
    alice = Broker("ALICE", v.port)
    use(o)
    need(alice.logon(), "no logon: %s" % g.errors[-3:])
    alice.order("S", "sell", "10", 4)
    alice.order("B", "buy", "10", 4)
    time.sleep(3)
    use(r)
    need(until(lambda: len(alice.reports()) == 4, 25), "no reports: %s %s" % (engine.errors[-3:], g.errors[-3:]))
    say("before:", show())
    alice.logout()
    g.stop(), engine.stop(), r.kill(*ALL), r.reboot(*ALL)
    if CONTROL:
        r.wipe(*ALL)
        r.found()
    else:
        [r.restore(n, "old") for n in ALL]
        r.start(1, 2, flags=["--from-backup"])
        r.start(0, flags=["--from-backup", "--accept-loss"])
        need(until(lambda: any("The loss is accepted" in r.log(n) for n in ALL), 40) and r.healthy(), "no loss was accepted")
    use(o)
    engine = v.engine()
    time.sleep(1)
    use(r)
    if until(engine.ended, 5):
        say("the engine stopped:", [line for line in engine.errors if not line.startswith("\t")])
        use(o)
        engine = v.engine("empty-snapshots")
        time.sleep(1)
        use(r)
    say("results published again:", until(lambda: len(r.read()[0]) > 6, 8), "engine:", engine.errors[:4])
    g = gateway()
    need(g.ended(), "the gateway did not refuse")
    say(g.errors[-1].strip())
    os.remove(copy)
    g = gateway()
    need(alice.logon(), "no logon: %s" % g.errors[-3:])
    until(lambda: len(alice.reports()) >= 8, 6)
    say("after:", show(), "named on stderr:", sum("is not sent" in line for line in g.errors))
    sold = sum({m[17]: int(m[32]) for m in alice.reports("S") if m[150] == "F"}.values())
    return sold != 4, "an order to sell 4 was reported filled for %d, counting each ExecID once" % sold


main(scenario)
