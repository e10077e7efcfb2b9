"""A key is capped by `key_rates`, renewed in a change of the nodes' key, and its cap is removed. --control: it was capped by `key cap`."""
from readlib import *


def scenario():
    v = Venue()
    key = v.key("gateway", "publish", "--client", 1)
    if not CONTROL:
        v.settings["key_rates"] = re.search(r'(?m)^id = "(\w+)', open(key).read()).group(1) + "=20KB"
        v.write(v.file, dict(v.settings, shared_memory=v.memory("client")))
        for n in range(3):
            v.configure(n)
    v.found()
    if CONTROL:
        v.run("key", "cap", key, "20KB", check=True)
    for step in ("start", "switch", "finish"):
        if step == "finish":
            v.run("key", "renew", v.dir + "/operator.key", key, check=True)
        v.run("key", "rotate", step, *(["--shut-out"] if step == "finish" else []), check=True)
        v.stop(0, 1, 2)
        v.start(0, 1, 2)
        need(v.healthy(), "the cluster did not restart")
    v.run("key", "rotate", check=True)
    said = v.run("key", "cap", key, "--remove", check=True).stdout.strip()
    began = time.time()
    acks = v.pub(1, ["x" * 1000] * 200, "--key", key)
    need(len(acks) == 200, "pub failed")
    took = time.time() - began
    return "has no cap" in said and took > 8, "`key cap --remove` said %r, and 200 KB then took %.1f s" % (said, took)


main(scenario)
