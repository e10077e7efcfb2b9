"""After an unannounced rollback of all volumes, other publishers use the lost numbers and positions again.

Then a twin and a gateway that have run all along publish, and readers resume by position and by a filtered bookmark.
With --control the hosts reboot on their current volumes."""
import json
import re
import time

from cluster import CONTROL, Cluster, Verdict, all_sequenced, main, missing, need


def lines(name: str) -> list[str]:
    return [f"{name} {n}" for n in range(5)]


def scenario() -> Verdict:
    c = Cluster().found()
    c.fill(14, 2)
    c.snapshot_volumes(0, 1, 2)
    twin, gateway = c.client("pub", "--client", 11, "--twin", "--seq", 1), c.client("pub", "--client", 12)
    lost = twin.ask(lines("result")) + gateway.ask(lines("order"))
    need(all_sequenced(lost), "publishing failed")
    places = {ack["position"] for ack in c.fill(14, 60, tag="read")}
    bookmark = c.replay("--bookmarks", "--client", 14, "--via", "udp").messages()[-1]["bookmark"]
    stream = c.status()["nodes"][0]["stream"]
    time.sleep(1)
    c.power_cut(rolled_back=() if CONTROL else (0, 1, 2))
    c.start(0, 1, 2)
    if not c.healthy(20):
        need(not CONTROL, "the cluster did not start")
        return False, "the cluster stopped"
    unseen = c.fill(14, 150, tag="new", size=92)
    # The reader may have stopped anywhere. It is told by chance if no message now starts there.
    place = max(places & {ack["position"] for ack in unseen} or places)
    if not CONTROL:
        c.pub(11, lines("other result"), "--twin", "--seq", 1)
        c.pub(12, lines("other order"))

    wrong = []
    if all_sequenced(twin.ask(["result 5"])) and c.missing(lost):
        wrong.append("the twin's number 6 was sequenced after five numbers that now have other bytes")
    said = json.dumps(gateway.ask(["order 5"])) + "".join(gateway.errors)
    if not CONTROL and not re.search("lost|loss|roll", said, re.I):
        wrong.append("the gateway was not told that its five orders are gone")
    for name, flags in (
        ("a filtered bookmark", [f"--after={bookmark}", "--client=14", "--via=udp"]),
        ("a position", [f"--from={place}", f"--stream={stream}"]),
    ):
        ran = c.run("sub", "--to-end", "--json", *flags)
        if ran.code == 0 and (skipped := missing(unseen, ran.messages())):
            wrong.append(f"a reader that resumed by {name} skipped {len(skipped)} messages")
    return bool(wrong), "; ".join(wrong) or "nobody was misled"


main(scenario)
