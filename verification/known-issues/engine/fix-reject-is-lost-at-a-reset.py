#!/usr/bin/env python3
"""In a session with ResetOnLogon, the gateway's answers stop arriving, and the broker sends a malformed order.
It must hear of the rejection by its next logon. --control: the answers arrive."""
import time
from pathlib import Path

from englib import CONTROL, main, need, until
from fixlib import Broker, Venue


class DeafBroker(Broker):
    hears = True

    def _take(self, message: dict[int, str]) -> None:
        if self.hears:
            super()._take(message)


def scenario() -> tuple[bool, str]:
    venue = Venue()
    settings = Path(venue.dir, "fix.cfg")
    settings.write_text(settings.read_text().replace("NonStopSession=Y", "NonStopSession=Y\nResetOnLogon=Y"))
    venue.engine()
    venue.gateway()
    alice = DeafBroker("ALICE", venue.port)
    need(alice.logon(reset=True), "no logon")
    alice.hears = CONTROL
    alice.send("D", [(11, "X"), (55, "KES"), (54, 1), (38, 4), (40, 2), (44, "10")])
    time.sleep(1)
    alice.drop()
    time.sleep(1)
    alice.hears = True
    need(alice.logon(reset=True), "no second logon")
    alice.order("Z", "buy", "9", 1)
    need(until(lambda: alice.reports("Z"), 20), "no report")
    answers = [message.get(58) for message in alice.got if message[35] in ("3", "j") or message.get(11) == "X"]
    return not answers, f"the answers to the malformed order: {answers}"


main(scenario)
