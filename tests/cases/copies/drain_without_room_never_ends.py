"""A node is drained while the others have no room for its copies. The drain must end, and say why. In the
control, there is room."""

import contextlib
import fnmatch
import glob
import os

from cases.rig.basics import until
from cases.rig.disks import fill_up, mount_ext4
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies


def holds_deleted_run():
    """An origin keeps a run open for some seconds after the job, and its space is freed only then."""
    for link in glob.glob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if fnmatch.fnmatch(os.readlink(link), "*/data/*/run-* (deleted)"):
                return True
    return False


def show(control):
    c = LocalCluster(4)
    others = ["n0", "n1", "n2"]
    for node in others:
        c.give_own_disk(node, mount_ext4)
    c.must("submit", "t", url_file("in", "10M"), "--mirror", "before-commit")
    until(lambda: not copies("run-*") and not copies("chunk-*"), "the input to go")
    until(lambda: not holds_deleted_run(), "the input's space to be freed")
    for node in [] if control else others:
        fill_up(c.dir(node))
    status, _, said = c.attempt("cluster", "drain", "n3", timeout=90)
    assert c.digest("t") == digest_of("in")
    is_right = status == 0 if control else status == 1 and "No space" in said
    return not is_right, f"the drain exits {status}: {said[-300:]}"
