"""Disks are frozen for longer than it takes to call them hung, as for a snapshot: two partners of five,
through which reads must go on, and then all. A job must then commit, and call no node crashed."""

import time

from sorted_keys import as_lines

from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(5, own_disks=True)
    keys = url_keys("4M", 1)
    path, wanted = c.write("keys", keys), as_lines(sorted(keys))
    c.must("submit", "t", "--shared", path, "--mirror", "before-commit")
    leader = f"n{c.leader_number()}"
    pair = next(two for two in c.holders("t") if leader not in two)
    for name in [] if control else pair:
        c.freeze(int(name[1:]))
    until = time.time() + 30
    while time.time() < until:
        status, out, said = c.attempt("cat", "t")
        if (status, out) != (0, wanted):
            return True, f"with the disks of {pair} frozen, cat exits {status}: {said}"
        time.sleep(2)
    hung = sum(node["disk_hangs"] for node in c.status()["nodes"])
    for i in [] if control else set(range(5)) - c.frozen:
        c.freeze(i)
    time.sleep(25)
    c.thaw()
    job = c.detach("submit", "u", "--shared", path)
    status, took = c.follow(job, 60)
    if status.get("state") != "committed":
        return True, f"{took:.0f} s after the thaw, a job is {status.get('state')}"
    c.require_table("u", wanted)
    crashed = c.report(job)["crashed"]
    return bool(crashed) or hung != (0 if control else 2), f"{hung} disks hung; crashed: {crashed}"
