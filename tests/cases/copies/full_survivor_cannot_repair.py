"""The last copy of a merged range is on a full disk (with `read_only`, a read-only one). It must get a
second."""

import os
import time

from cases.rig.basics import say, wait
from cases.rig.disks import fill_up, make_read_only, mount_ext4
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster

FULL = "n6"


def show(control, read_only=False):
    c = LocalCluster(7)
    c.give_own_disk(FULL, lambda folder: mount_ext4(folder, 64))
    want = digest_of(url_file("in", "20M"), url_file("more", "300K", 2))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    time.sleep(3)
    c.must("merge", "t", "--shared", os.path.abspath("more"), "--keep", 1)
    assert wait(lambda: c.files(FULL, "layer-*"), 60), "the node has no delta on a layer"
    time.sleep(3)
    partners = [node for two in c.holders("t") if FULL in two for node in two if node != FULL]
    partner = max(partners, key=partners.count)
    if not control:
        (make_read_only if read_only else fill_up)("cluster/" + FULL)
    say("destroying", partner, "which shares", partners.count(partner), "parts with", FULL)
    c.destroy_machine(partner)
    time.sleep(12)
    if wait(lambda: c.is_safe("t"), 100, 1) and c.digest("t") == want:
        return False, "every lost copy was replaced"
    failures = c.log_lines(c.status()["leader"], "copy_failed")
    say(failures[-1:])
    return (
        True,
        "110 s later, with five nodes that have room, %d ranges still have one copy (%d x copy_failed)"
        % (c.table("t")["at_risk"], len(failures)),
    )
