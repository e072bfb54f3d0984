"""A copy rots just after a check, and its node is then off for eight days. The first merge must find that,
before the scrubber has begun. In the control no time passes, and the merge need not."""

import glob
import os

from cases.rig.basics import need, until
from cases.rig.inputs import digest_of, url_file, write
from cases.rig.local import LocalCluster
from cases.rig.rot import rot


def show(control):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(libraries, "libfaketime: run scripts/setup --test")
    c = LocalCluster(3)
    c.give_own_disk("n2")
    until(lambda: c.is_up("n2"), "the node")
    c.must("submit", "t", "--shared", os.path.abspath(url_file("in", "20M")), "--mirror", "before-commit")
    c.must("verify", "t")
    until(lambda: os.path.exists("cluster/n2/checks"), "the checks to be saved")
    c.kill("n2")
    rot(max(c.files("n2", "segment-*"), key=os.path.getsize))
    if not control:
        c.env |= {"LD_PRELOAD": libraries[0], "FAKETIME": "+8d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        c.env |= {"NO_FAKE_STAT": "1"}
    c.start_all()
    c.must("merge", "t", write("more", [b"zz\n"]))
    if not control and not c.log_lines("n2", "file_damaged"):
        return True, "a merge committed on a copy that was overdue, and did not read it"
    return c.digest("t") != digest_of("in", "more"), "the merge found the damage"
