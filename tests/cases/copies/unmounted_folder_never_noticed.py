"""A node's disk is unmounted, and the bare mount point cannot be written. Its copies must be replaced."""

import os
import time

from faults.network import tool

from cases.rig.basics import ROOT, say, wait
from cases.rig.disks import mount_ext4
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster

SICK = "n6"


def mount(folder, control):
    # Like a root-owned mount point under a node that runs as `prefixsort`. The control leaves it writable.
    os.makedirs(folder)
    tool("mount", "-t", "tmpfs", "-o", "rw" if control else "ro", "storage-bare", folder)
    mount_ext4(folder, 64)


def show(control):
    c = LocalCluster(7)
    c.give_own_disk(SICK, lambda folder: mount(folder, control))
    want = digest_of(url_file("in", "20M"))
    for _ in range(5):
        c.must(
            *"submit t --from-scratch --keep 1 --shared".split(), f"{ROOT}/in", "--mirror", "before-commit"
        )
        time.sleep(4)
        partners = [node for two in c.holders("t") if SICK in two for node in two if node != SICK]
        if partners:
            break
    say(SICK, "holds a copy of", len(partners), "parts; unmounting its disk")
    tool("umount", "-l", "cluster/" + SICK)

    def replaced():  # only `ls` and a look at the folder, so that no read sets off a check
        return c.is_safe("t") and sum(SICK in two for two in c.holders("t")) <= len(
            c.files(SICK, "segment-*")
        )

    say("its copies were replaced" if wait(replaced, 150, 2) else "150 s later its absent files still count")
    shown = c.table("t")
    say(
        "ls: mirrored =",
        shown["mirrored"],
        "at_risk =",
        shown["at_risk"],
        "|",
        len(c.log_lines(SICK, "upkeep_failed")),
        "x upkeep_failed,",
        len(c.log_lines(SICK, "file_damaged")),
        "x file_damaged",
    )
    say("destroying", partners[0])
    c.destroy_machine(partners[0])
    got = c.digest("t")
    if got == want:
        return False, "the table reads whole after one machine was destroyed"
    return (
        True,
        "shown as mirrored=%s, at_risk=%d, never repaired, and after one lost machine cat gave %s"
        % (shown["mirrored"], shown["at_risk"], got),
    )
