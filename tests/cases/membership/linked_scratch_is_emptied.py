"""To spare its data disk, the operator makes a node's `scratch` a link to a folder on another disk, which
holds other files too. The node is started. In the control the program is release 0.6.0.

A node deletes only its own files."""

import os
import shutil

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write
from cases.runner import OLD_RELEASE


def show(control):
    program = OLD_RELEASE.with_name("0.6.0") if control else BINARY
    need(os.path.exists(program), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(3, program=program)
    c.stop(0)
    others = write(ROOT + "/ssd/crawler/tonight.cdx", [b"a key\n"])
    shutil.rmtree(scratch := c.disk(0)[0] + "/scratch")
    os.symlink(ROOT + "/ssd", scratch)
    c.start(0)
    c.ready()
    return not os.path.exists(others), f"the linked folder now has {os.listdir(ROOT + '/ssd')}"
