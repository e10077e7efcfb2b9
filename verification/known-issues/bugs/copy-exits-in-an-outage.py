"""A copy of a service starts while every node is down. They return up to 30 s later.

With --control there is no outage."""
from cluster import CONTROL, HERE, Cluster, Verdict, java, main, need, until


def scenario() -> Verdict:
    inputs, outputs = Cluster().found(), Cluster(offset=100).found()
    inputs.fill(1, 1)
    if not CONTROL:
        inputs.kill(0, 1, 2)
    copy = inputs.spawn(*java(), HERE / "Count.java", inputs.file, outputs.file, inputs.dir / "snapshots")
    if not CONTROL:
        until(copy.ended, 30)
        inputs.start(0, 1, 2)
    need(until(lambda: copy.ended() or outputs.replay().messages(), 40), "the copy neither answered nor ended")
    return copy.ended(), "the copy ended: " + "".join(copy.errors[-1:]).strip() if copy.ended() else "it answered"


main(scenario)
