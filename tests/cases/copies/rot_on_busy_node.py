"""A bit flips below the file system of a node that is kept busy. It must be repaired within the period."""

import contextlib
import glob
import os
import time

from cases.rig.basics import until
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster
from cases.rig.rot import rot

DAY_S = 30  # as the nodes' haste makes it


def show(control):
    c = LocalCluster(4, env={"PREFIXSORT_HASTE": str(24 * 3600 // DAY_S)})
    c.give_own_disk("n3")
    want = digest_of(url_file("in", "20M"))
    job = c.commit("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")["job"]
    time.sleep(3)  # its files have passed a check

    def strike():
        path = max(glob.glob(f"cluster/n3/data/{job}/segment-*"), key=os.path.getsize)
        name = f"data/{job}/{os.path.basename(path)}"
        other = next(node for node in ("n0", "n1", "n2") if os.path.exists(f"cluster/{node}/{name}"))
        if not control:
            rot(path)
        return name, other

    def is_repaired():
        copies = sum(os.path.exists(f"cluster/n{node}/{name}") for node in range(4))
        return (control or c.log_lines("n3", "file_damaged")) and copies >= 2 and c.is_safe("t")

    name, other, began = "none", "", 0.0
    while not is_repaired():
        # A move may take the file away before it is due, and then there is no damage to find.
        if not os.path.exists(f"cluster/n3/{name}") and not c.log_lines("n3", "file_damaged"):
            with contextlib.suppress(FileNotFoundError):
                name, other = strike()
                began = time.monotonic()
            continue
        if time.monotonic() - began > DAY_S:
            return True, f"not repaired in a period; the log has {c.log_lines('n3', 'file_damaged')}"
        c.must("submit", "load", "--shared", os.path.abspath("in"), "--from-scratch", "--keep", 1)
    took = time.monotonic() - began
    age = c.json("ls", "--json")["oldest_check_age_seconds"]
    c.destroy_machine(other)
    until(lambda: c.is_safe("t"), "the second repair")
    return c.digest("t") != want or age > DAY_S, f"repaired in {took:.1f} s; the oldest check was {age} s old"
