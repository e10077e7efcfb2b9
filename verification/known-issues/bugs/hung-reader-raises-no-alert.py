"""A subscriber on UDP hangs. It is not counted in kestrel_subscribers_behind, so no alert can fire for it.

This judges the metric 20 s after the hang, as the alert takes a quarter of an hour. With --control it does not hang."""
import signal
import time

from cluster import CONTROL, Cluster, Verdict, main, need, until


def scenario() -> Verdict:
    c = Cluster().found()
    reader = c.client("sub", "--from=start", "--via=udp")
    c.fill(12, 10)
    need(until(lambda: len(reader.messages()) == 10, 30), "the subscriber got nothing")
    if not CONTROL:
        reader.process.send_signal(signal.SIGSTOP)
    c.fill(12, 10)
    time.sleep(20)
    late = sum((row.get("lag_ms") or 0) > 10_000 for row in c.run("readers", "--json").lines())
    counted = sum(c.metrics(n)["subscribers_behind"] for n in range(3))
    need(late == (0 if CONTROL else 1), "`readers` does not show what was done")
    return counted != late, f"{late} readers are over 10 s behind, and kestrel_subscribers_behind is {counted:.0f}"


main(scenario)
