"""A machine is gone for good. The operator runs the drain that docs/nightly.md gives for that,
and restores its files on another node. The nightly command must then commit. In the control the drain has
`--retire`."""

import re
import shutil

from cases.rig.basics import ROOT
from cases.rig.inputs import local_files, sorted_lines
from cases.rig.local import LocalCluster
from cluster_fixture import REPOSITORY


def show(control):
    guide = (REPOSITORY / "docs" / "nightly.md").read_text()
    drain = re.findall(r"gone for good.*?`(cluster drain n3[^`]*)`", guide)[0].split()
    lines, pattern = local_files(4)
    c = LocalCluster(4, inputs=[ROOT])
    c.must("submit", "index", "--local", pattern, "--mirror", "before-commit")
    c.destroy_machine("n3")
    c.must(*drain, *(["--retire"] if control and "--retire" not in drain else []), show=True)
    shutil.move("in/n3/keys.txt", "in/n0/restored.txt")
    status, _, said = c.attempt("submit", "index", "--local", pattern, "--patience", "10s")
    return status != 0 or c.must("cat", "index") != sorted_lines(lines), f"exit {status}: {said[-300:]}"
