"""56 clients list 1,400 remembered jobs at once, at a node with --memory 64M."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    node = cluster.follower()
    other = next(n for n in range(3) if n not in (node, cluster.leader_number()))

    def submit(number):  # on input that is not there, which is the quickest way to a long history
        job = {"table": f"t{number % 8}", "shared": os.path.join(ROOT, "none", "*")}
        return cluster.ask(other, "/v1/jobs", "POST", json.dumps(job))[0]

    with ThreadPoolExecutor(4) as pool:
        assert 202 in set(pool.map(submit, range(1400)))
    with ThreadPoolExecutor(1 if control else 56) as pool:
        statuses = sorted(set(pool.map(lambda _: cluster.ask(node, "/v1/jobs")[0], range(224))))
    peak = cluster.peak_mib(node)
    return peak > 64 or not cluster.alive(
        node
    ), f"the lists got {statuses}; the node's peak was {peak:.0f} MiB of 64"
