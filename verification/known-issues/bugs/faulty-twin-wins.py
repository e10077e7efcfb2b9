"""Three twins have a message for the same number. Two agree, and the one that differs is first.

With --control it is last."""
from cluster import CONTROL, Cluster, Verdict, main, need


def scenario() -> Verdict:
    c = Cluster().found()
    twins = [c.client("pub", "--client=11", "--twin", "--seq=1") for _ in range(3)]
    for twin in twins:
        twin.ask(["common"])
    for twin, line in zip(twins, ["right", "right", "faulty"] if CONTROL else ["faulty", "right", "right"]):
        need(twin.ask([line]), "a twin got no answer")
    logged = c.replay().messages()[-1]["text"]
    return logged != "right", f"the log has the {logged} message"


main(scenario)
