#!/usr/bin/env python3
"""A leader acknowledges, and dies before its followers hear of that commit. Seconds later a live subscriber is handed that
message with no notice. Control: the followers do hear, and the subscriber is kept from the messages for as long."""
import base64, os, sys, time
sys.dont_write_bytecode = True
import klib
if not os.path.exists(klib.HERE + "/faults.so"):  # It only slows the followers' syncs, to widen the window.
    klib.subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", klib.HERE + "/faults.so", klib.HERE + "/faults.c", "-ldl"], check=True)


def case():
    with klib.Cluster(3, dict(klib.SMALL, election_timeout="500ms")) as c:
        lead = c.found()
        a, b = [i for i in range(3) if i != lead]
        sub, pub = c.open("sub", "--json", "--from", "live", group=10), c.open("pub", "--json", "--client", 1)
        got = lambda word: [t for t, m in list(sub.lines) if isinstance(m, dict) and base64.b64decode(m.get("payload", "")).startswith(word)]
        sent = 0
        while len(got(b"warm")) < 10 and sent < 200:
            pub.send("warm"); sent += 1; time.sleep(.1)
        klib.until(lambda: len(pub.lines) == sent and got(b"warm"), 10, "the warm-up")
        time.sleep(1)
        before, said = len(sub.lines), len(c.log("clients"))
        from_leader = ["meta mark %d udp dport %s" % (lead + 1, c.ports(i)) for i in (a, b)]
        away = c.cut_between(a, b)
        if klib.CONTROL:
            sub.process.send_signal(19)
        c.set(a, 0, 400000), c.set(b, 0, 400000)
        pub.send("late")
        time.sleep(.1)
        c.firewall(away + ([] if klib.CONTROL else from_leader))  # the reports of the syncs arrive, and the news of the commit is lost
        klib.until(lambda: len(pub.lines) == sent + 1, 3, "the acknowledgments", .005)
        if any(o["outcome"] != "sequenced" for o in pub.got()):
            raise klib.Harness("not sequenced")
        acked = pub.lines[-1][0]
        time.sleep(.1 * klib.CONTROL)
        c.kill(lead)
        c.set(a, 0, 0), c.set(b, 0, 0)
        time.sleep(4)                           # no majority
        c.firewall([])
        if klib.CONTROL:
            c.settle([a, b]), sub.process.send_signal(18)
        klib.until(lambda: len(got(b"late")) == 1, 20, "the messages")
        time.sleep(1)
        age = got(b"late")[0] - acked
        notices = [m for _, m in sub.lines[before:] if not isinstance(m, dict) or "payload" not in m] + c.log("clients")[said:].splitlines()
        if age < 2:
            raise klib.Harness("delivered after %.2f s" % age)
        return not any("behind" in str(n) for n in notices), "the message was handed over %.1f s after its acknowledgment; notices: %s" % (age, notices)


klib.own_network()
klib.main(case)
