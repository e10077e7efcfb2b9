"""A bucket is added as a second cold store, by the manual's steps. The last is `verify`, to see that it is full.

The bucket takes 19 s for each segment, as a long stream would on a real link. With --control it is quick."""
from bucket import Bucket
from cluster import CONTROL, Cluster, Verdict, main, need

SEGMENTS = 39


def scenario() -> Verdict:
    bucket = Bucket(seconds_per_segment=0 if CONTROL else 19)
    c = Cluster(cold=True, cold_scrub_per_second="0").found()
    c.fill_segments(1, SEGMENTS + 1)
    c.must("seal")
    c.change_stores(cold_store=[str(c.cold), bucket.store], cold_endpoint=["", bucket.endpoint])
    if CONTROL:
        c.must("seal")
    for _ in range(3):
        passes = c.run("verify").code == 0
        stored = sum(name.endswith(".index") for name in list(bucket.objects))
        if passes and stored < SEGMENTS:
            return True, f"verify passes, though the new store has only {stored} of {SEGMENTS} segments"
    need(passes or not CONTROL, "verify fails on a full store")
    return False, "verify passes only if the new store is full"


main(scenario)
