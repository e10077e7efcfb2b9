"""A quick input and one that takes 20 s arrive together. When does the log have the quick one's output?

With --control the slow one comes half a second later."""
import signal
import time

from cluster import CONTROL, HERE, Cluster, Verdict, all_sequenced, java, main, need, until


def scenario() -> Verdict:
    inputs, outputs = Cluster().found(), Cluster(offset=100).found()
    copy = inputs.spawn(*java(), HERE / "Count.java", inputs.file, outputs.file, inputs.dir / "snapshots")
    orders, log = inputs.client("pub", "--client", 1), outputs.client("sub", "--from=start")
    orders.send(["first"])
    need(until(log.messages, 40), "the service does not answer")
    time.sleep(1)
    if CONTROL:
        orders.send(["quick"])
        time.sleep(0.5)
        orders.send(["slow"])
    else:
        # A short pause makes sure that one poll finds both, as it does whenever they share a batch.
        copy.process.send_signal(signal.SIGSTOP)
        need(all_sequenced(orders.ask(["quick", "slow"], gap=0.01)), "the inputs were not sequenced")
        copy.process.send_signal(signal.SIGCONT)
    began = time.monotonic()
    need(until(lambda: len(log.messages()) > 1, 40, 0.05), "the output never came")
    waited = time.monotonic() - began
    return waited > 10, f"an output reached the log after {waited:.1f} s, while the next input's handler took 20 s"


main(scenario)
