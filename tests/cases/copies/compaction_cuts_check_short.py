"""A range has a whole file and two deltas. On one holder the whole file rots, and the lower delta is slow to
read. A `submit` starts while that holder merges the two deltas. "Before a submit commits, both holders read
every file that it keeps", so the table must then survive the loss of the other holder. In the control, the
`submit` starts once the deltas have been merged."""

import os
import time
from contextlib import suppress
from glob import glob
from pathlib import Path

from cases.copies._keys import keys
from cases.rig.basics import until
from cases.rig.disks import Mount, flip
from cases.rig.inputs import digest_of, write
from cases.rig.local import LocalCluster, copies, node_of


def show(control):
    c = LocalCluster(4)
    files = [write(os.path.abspath(f"in/{n}"), [keys(n, n)]) for n in (8000, 900, 600)]
    for _ in range(8):  # holders look for deltas to merge each second, and may be too quick
        options = ["--from-scratch", "--mirror", "before-commit", "--keep", 1]
        jobs = [c.commit("submit", "t", "--shared", files[0], *options)["job"]]
        jobs += [c.commit("merge", "t", "--shared", file)["job"] for file in files[1:]]
        [[sick, other]] = [map(node_of, paths) for paths in copies(job=jobs[2]).values()]
        whole, lower = (os.path.abspath(f"cluster/{sick}/data/{job}") for job in jobs[:2])
        with suppress(FileNotFoundError):  # a merge must not take the folder away under the mount
            Path(lower, "stay").touch()
        time.sleep(0.3)
        if glob(f"{lower}/layer-*") and glob(f"{whole}/layer-*"):
            Mount(lower, lower, ("--read-rate=6k", "--multithreaded", "-o", "direct_io"))
            if glob(f"{lower}/layer-*"):
                break
    else:
        raise AssertionError("the deltas were always merged at once")
    flip(glob(f"{whole}/layer-*")[0])
    time.sleep(2.5)
    if control:
        until(lambda: not glob(f"{lower}/layer-*"), "the deltas to be merged")

    status, _, said = c.attempt("submit", "t", "--shared", os.path.abspath("in/*"))
    if status != 0:
        return False, said
    noticed = bool(c.log_lines(sick, "file_damaged"))
    c.destroy_machine(other)
    got = c.digest("t")
    return got != digest_of(*files), f"the submit committed; rot noticed: {noticed}; then cat gives {got}"
