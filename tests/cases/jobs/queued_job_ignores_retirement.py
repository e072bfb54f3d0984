"""A node is retired as docs/cluster.md says while a --local job is queued. With `stop`, the operator stops
the node when told it may."""

import shutil

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control, stop=False):
    c = HostCluster(7, memory="64M")
    old = next(i for i in range(7) if f"n{i}" not in c.config()["keepers"])
    slow = next(i for i in (5, 4, 3) if i not in (old, c.leader_number()))
    keys, pattern = local_files(7, 1000)

    def night():
        return c.detach("submit", "index", "--local", pattern, "--patience", "15s")

    c.stop(slow)  # only so that the job ahead in the queue lasts long enough
    c.must("submit", "index", "--local", pattern, "--nodes", f"n{slow}", "--detach")
    job = None if control else night()
    shutil.copy(f"{ROOT}/in/n{old}/keys.txt", f"{ROOT}/in/n0/from-n{old}.txt")
    code, _, said = c.attempt("cluster", "drain", f"n{old}", "--retire", show=True, timeout=30)
    if code != 0:
        return False, "the drain refuses, or waits for the job"
    job = job or night()
    c.attempt("job", "status", job, show=True)
    if stop and "may be stopped" in said:
        c.stop(old)
    c.start(slow)
    code = c.attempt("job", "wait", job, show=True)[0]
    got = c.must("cat", "index")
    if code != 0:
        return stop, "the job fails"
    return (
        got != sorted_lines(keys),
        f"the job, which started after the drain had ended, "
        f"commits {len(got.splitlines())} keys of {len(keys)}",
    )
