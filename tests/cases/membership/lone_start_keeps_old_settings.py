"""While n2 is down, an edit of the input roots is sent. After a blackout n2 starts first, an upgrade replaces
its program's file, and then the others start. In the control n2 starts last.

It has started since the edit, so it must read the new root, and not the old one."""

import json
import os
import shutil
from pathlib import Path

from cases.rig.basics import ROOT, wait
from cases.rig.hosts import HostCluster


def show(control):
    for folder in "old", "new":
        os.makedirs(folder)
        Path(folder, "a").write_text("a\nb\n")
    c = HostCluster(3, inputs=ROOT + "/old")
    c.stop(2)
    c.ready()
    c.file.write_text(json.dumps(c.config() | {"input_roots": [ROOT + "/new"]}))
    c.must("cluster", "sync")
    if not control:
        c.stop(0, 1, kill=True)
    program = shutil.copy(c.program, ROOT + "/prefixsort")
    starts = c.log(2).count("serving")
    c.start(2, program=program)
    assert wait(lambda: c.log(2).count("serving") > starts, 60)
    os.rename(shutil.copy(c.program, ROOT + "/upgrade"), program)
    c.start(0, 1)
    assert wait(lambda: c.config(c.etc(2))["input_roots"] == [ROOT + "/new"], 60)
    c.ready()
    words = "--nodes", "n2", "--patience", "30s"
    new, _, said = c.attempt("submit", "t", "--local", ROOT + "/new/a", *words)
    old = c.attempt("submit", "u", "--local", ROOT + "/old/a", *words)[0]
    saw = f"a job on n2 exits {old} for the old root, and {new} for the new: {said[-300:]}"
    return new != 0 or old == 0, saw
