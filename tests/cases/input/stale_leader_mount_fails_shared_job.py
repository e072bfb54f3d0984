"""The leader's machine has a stale view of the shared folder, which lacks the newest file. The other four
machines agree with each other. In the control, a follower has that view.

With one machine at fault, a job on shared input succeeds: a machine that sees other files leaves its share
to the rest."""

import shutil
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    shared, stale = Path(ROOT, "data", "shared"), Path(ROOT, "stale")
    shared.mkdir(parents=True)
    for number in range(4):
        (shared / f"f{number}").write_bytes(url_text(str(number), 5000))
    shutil.copytree(shared, stale)
    (shared / "new").write_bytes(url_text("new", 5000))
    c = LocalCluster(5, inputs=[shared.parent])
    c.restart_gently("n1" if control else "n0", [(stale, shared)])
    c.make_leader("n0", lambda name: c.restart_gently(name, [(stale, shared)] * (control and name == "n1")))
    errors = []
    for number in range(3):
        status, _, said = c.attempt("submit", f"t{number}", "--shared", shared / "*", "--patience", "20s")
        if status != 0 or len(c.keys(f"t{number}")) != 25_000:
            errors.append(said.replace(ROOT, "").splitlines()[-1])
    return bool(errors), f"{len(errors)} of 3 jobs failed for one machine's fault: {errors[-1:]}"
