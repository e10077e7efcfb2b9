"""The nodes' common time source is an hour behind for 25 s.

The manual's service, Quotes.java, then takes a quote that is to stand for ten seconds, and the clocks are set right.
Only the nodes' own view of the clock is changed. With --control no clock is stepped."""
import struct
import time
from collections.abc import Callable

from cluster import CONTROL, Cluster, Verdict, java, main, need, until

QUOTES = "examples/src/main/java/io/kestrel/examples/Quotes.java"


def scenario() -> Verdict:
    c = Cluster()
    step = c.dir / "step"
    step.write_bytes(bytes(8))
    c.preload("stepped-clock.c", STEP_FILE=step)
    c.found()
    key = c.key("engine", "publish-subscribe", "--client=900", "--read=all", "--write=all")
    c.spawn(*java(), QUOTES, c.file, key, c.dir / "snapshots")
    answers = c.client("sub", "--from=start", "--client=900")
    busy, quoter = c.client("pub", "--client", 11), c.client("pub", "--client", 12)

    def set_clocks(seconds: int) -> None:
        with step.open("r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else seconds))

    def answers_to(client: int) -> int:
        return sum(message.get("topic") == client for message in answers.messages())

    def trade(seconds: float, is_done: Callable[[], bool]) -> bool:
        def tick() -> bool:
            busy.send(["tick"])
            return is_done()

        return until(tick, seconds)

    need(trade(40, lambda: answers_to(11) > 0), "the service did not start")
    set_clocks(-3600)
    trade(25, lambda: False)
    began = time.monotonic()
    quoter.send(["quote"])
    need(trade(8, lambda: answers_to(12) > 0), "the quote was not accepted")
    set_clocks(0)
    trade(30, lambda: answers_to(12) > 1)
    took = time.monotonic() - began
    return not 9 < took < 16, f"the quote of 10 s stood for {took:.1f} s"


main(scenario)
