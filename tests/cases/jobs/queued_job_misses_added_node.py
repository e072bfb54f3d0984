"""While a --local job is queued, a host is added and takes over a file. The control submits after that."""

import os
import subprocess

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines, url_lines, write


def show(control):
    c = HostCluster(3, memory="64M")
    keys, pattern = local_files(3, 1000)
    moved = url_lines("moved", 1000)
    write(f"{ROOT}/in/n0/moved.txt", moved)

    def night():
        return c.detach("submit", "index", "--local", pattern)

    ahead = subprocess.Popen(
        c.argv("submit", "index"), stdin=subprocess.PIPE, stderr=subprocess.PIPE
    )  # holds the queue
    assert ahead.stderr and ahead.stderr.readline()
    job = None if control else night()
    c.must("cluster", "add", c.host(3))
    c.install(3)
    c.start(3)
    c.ready()
    os.makedirs(f"{ROOT}/in/n3")
    os.rename(f"{ROOT}/in/n0/moved.txt", f"{ROOT}/in/n3/moved.txt")
    job = job or night()
    if c.json("job", "status", job, "--json")["state"] != "queued":
        raise RuntimeError("the job has started")
    ahead.communicate(b"a\n")
    if c.attempt("job", "wait", job)[0] != 0:
        return False, "the job fails"
    got = c.must("cat", "index")
    return got != sorted_lines(
        keys + moved
    ), f"the job commits {len(got.splitlines())} keys of {len(keys + moved)}"
