"""The nightly upload fails on a cut gzip file."""

import gzip
import json
import os

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=b"a\n")
    path = os.path.join(ROOT, "night.gz")
    open(path, "wb").write(gzip.compress(b"".join(b"%d\n" % n for n in range(100_000)))[:-5000])
    done = cluster.run("submit", "t", *(["--shared"] if control else []), path, check=False)
    assert done.returncode == 1
    job = done.stderr.split()[1].decode()
    state = json.loads(cluster.run("job", "status", job, "--json", check=False).stdout)["state"]
    listed = job.encode() in cluster.run("job", "list").stdout
    alert = [
        line
        for line in cluster.ask(0, "/metrics")[1].decode().splitlines()
        if line.startswith("prefixsort_table_last_job_failed")
    ]
    return state == "failed" and alert[0].endswith(
        " 0"
    ), f"job {job} is {state}; in `job list`: {listed}; {alert}"
