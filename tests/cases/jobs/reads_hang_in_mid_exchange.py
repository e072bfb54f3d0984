"""One disk of three hangs, for reads too, while keys with short prefixes cross. The job must commit within
the bound, and call no node crashed."""

import os
import signal

from cases.rig.basics import until
from cases.rig.disks import mount_bindfs
from cases.rig.inputs import random_keys
from cases.rig.local import LocalCluster
from cases.rig.processes import processes_with


def show(control):
    os.makedirs("in", exist_ok=True)
    c = LocalCluster(3)
    c.give_own_disk("n2", mount_bindfs)
    path, wanted = random_keys("40M")
    disk = processes_with("bindfs")
    job = c.detach("submit", "t", "--shared", path, "--patience", "30s")
    until(lambda: c.json("job", "status", job, "--json")["phase"] == "exchanging", "the exchange")
    try:
        for pid in [] if control else disk:
            os.kill(pid, signal.SIGSTOP)
        status, took = c.follow(job, 150)
    finally:
        for pid in disk:
            os.kill(pid, signal.SIGCONT)
    if status.get("state") != "committed":
        return True, f"{status.get('state')} after {took:.0f} s: {status.get('error') or status.get('phase')}"
    report = c.report(job)
    is_wrong = c.must("cat", "t") != wanted or report["bytes"]["sort"] > report["sort_bound"]
    return is_wrong or bool(report["crashed"]), f"committed after {took:.0f} s; crashed: {report['crashed']}"
