"""A merge removes 30% of a range's keys, and the disks are full when the old version's last reader ends.
Then they get room again. A whole file "is rewritten once every kept version has removed an eighth", so the
old one, with the removed keys, must go. In the control they never fill."""

import time

from cases.copies._keys import keys
from cases.rig.basics import shell, until, wait
from cases.rig.disks import fill_up
from cases.rig.inputs import write
from cases.rig.local import LocalCluster, copies

NODES = ("n0", "n1", "n2")


def show(control):
    c = LocalCluster(3)
    for node in NODES:
        c.give_own_disk(node)
    first = write("first", [keys(1, 8000)])
    job = c.commit("submit", "t", first, "--mirror", "before-commit", "--keep", 1)["job"]
    reader = c.spawn("cat", "t")
    reader.stdout.read(1)
    c.must("merge", "t", "/dev/null", "--remove", write("gone", [keys(1, 2400)]))
    for node in () if control else NODES:
        fill_up(c.dir(node))
    reader.communicate()
    until(lambda: not copies(job=job), "the old version to go")
    wait(lambda: any(c.log_lines(node, "compaction_failed") for node in NODES), 20)
    time.sleep(3)
    print([c.log_lines(node, "compaction_failed") for node in NODES])
    shell("rm -f cluster/n*/filler-*")
    wait(lambda: not copies("*", job), 45)
    left = sum(copies("*", job).values(), [])
    return bool(left), f"45 s after there is room, these are left of the old version: {left}"
