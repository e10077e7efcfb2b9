"""A service has kept the outputs of one loss's inputs, as the manual says. A second loss then takes no input.

A copy on a fresh host, which replays, must start with some setting. With --control there is no second loss."""
import re
import time

from cluster import CONTROL, HERE, Cluster, Program, Verdict, java, main, need, until


def accept_loss(c: Cluster, flag: str) -> str:
    """Node 2 is away, and the other two disks are lost. Returns the new history's ID."""
    c.lose(0, 1)
    c.start(0, 1)
    c.start(2, flags=[flag, "--no-revocations"])
    found = until(lambda: re.search(r"The loss is accepted.*goes on from position (\d+)", c.log(2)), 40)
    need(c.healthy(), "the cluster did not go on")
    return need(found, "the loss was not accepted")[1]


def scenario() -> Verdict:
    orders, results = Cluster().found(), Cluster(offset=100).found()

    def start_copy(folder: str, *kept: str) -> Program:
        return orders.spawn(*java(), HERE / "Count.java", orders.file, results.file, orders.dir / folder, *kept)

    def outputs() -> int:
        return len(results.replay().messages())

    def order(tag: str, total: int) -> None:
        orders.fill(12, 3, tag=tag)
        need(until(lambda: outputs() == total, 30), "the service did not answer")
        time.sleep(1)

    copy = start_copy("old-host")
    order("kept", 3)
    orders.stop(2)
    order("lost", 6)
    copy.stop()
    one = two = accept_loss(orders, "--accept-loss")
    copy = start_copy("old-host", one)
    order("later", 9)
    copy.stop()
    if not CONTROL:
        orders.stop(2)
        two = accept_loss(orders, "--accept-loss=" + one)
    orders.fill(12, 1, tag="new")
    for attempt, kept in enumerate(([one], [two], [one, two])):
        copy = start_copy(f"fresh-host-{attempt}", *kept)
        until(lambda: copy.ended() or outputs() == 10, 30)
        if outputs() == 10:
            return False, "a fresh copy replayed the stream and answered the next input"
        need(copy.ended(), "the copy neither answered nor stopped")
    return True, "no setting lets a sound copy replay: " + "".join(copy.errors[-1:]).strip()


main(scenario)
