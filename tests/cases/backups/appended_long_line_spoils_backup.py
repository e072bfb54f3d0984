"""Long and odd CDX lines are appended to a table of ordinary ones, with a backup after each append. A restore
packs them together, into a block that is longer than its text. It must give the table back. In the control,
the longest line has 1,000,000 bytes."""

import os

from cluster_fixture import run
from sorted_keys import as_lines

from cases.rig.basics import ROOT
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster
from cases.jobs.long_cdx_line_commits_unreadable import odd_lines


def show(control):
    os.mkdir("out")
    c = LocalCluster(3, memory=None, inputs=[ROOT], outputs=[ROOT + "/out"])
    keys = run("gen", "captures", "--bytes", "120M").stdout.splitlines()
    c.must("submit", "t", "--shared", write_keys(ROOT + "/in/keys", keys), "--mirror", "before-commit")
    backup = ["backup", "t", ROOT + "/out/t", "--keep", 1, "--verify"]
    c.must(*backup)
    odd = odd_lines(1_000_000 if control else 1 << 20)
    for lines in (odd[:12], odd[12:13], odd[13:14], odd[14:16], odd[16:]):
        c.must("append", "t", stdin=as_lines(lines))
        c.must(*backup)
    c.must("rm", "t")
    status, _, said = c.attempt("restore", "t", ROOT + "/out/t")
    out = c.must("cat", "t") if status == 0 else b""
    return out != as_lines(sorted(keys + odd)), f"restore exits {status}: {said[-300:]}"
