"""A node that was away brings back files of a job that committed and has been forgotten. The job must not
be called cancelled."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import ROOT, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, "64M")
    keys = [b"%08d some key" % (i * 7919 % 10**8) for i in range(200000)]
    job = c.detach("submit", "t", "--shared", c.write("keys", keys))
    c.must("job", "wait", job, "--mirrored")
    away = c.leader_number()
    if not control:
        c.kill(away)
        until(lambda: c.leader_number() not in (None, away), what="a new leader")
    c.must("rm", "t")

    # Jobs that name many files have large records, so that a few hundred do what 1,500 small ones would.
    names = [c.write(f"{i:03}".ljust(190 - len(ROOT), "x"), [b"k"]) for i in range(20)]
    words = [word for name in names for word in ("--shared", name)]

    def is_forgotten():
        return "there is no job" in c.attempt("job", "status", job)[2]

    count = 0
    with ThreadPoolExecutor(3) as pool:
        while not is_forgotten():
            if count >= 1500:
                raise RuntimeError(f"the record is still kept after {count} jobs")
            list(pool.map(lambda i: c.must("submit", f"other{i % 3}", "--from-scratch", *words), range(30)))
            count += 30
    c.start(away)
    c.ready()
    time.sleep(3)
    status, _, said = c.attempt("job", "wait", job)
    shown = c.attempt("job", "status", job, "--json")[1]
    state = json.loads(shown)["state"] if shown else "no longer known"
    return state in ("cancelled", "failed"), (
        f"job {job} committed; {count} jobs later it is {state}, and `job wait` says: {said.strip()}"
    )
