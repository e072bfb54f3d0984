"""A running node's own backup is copied back over its data folder, after its deltas have been rewritten as
whole files. In the control, the backup is taken after the rewriting."""

import os
import shutil
import time
from pathlib import Path

from cases.rig.basics import shell, until
from cases.rig.inputs import digest_of, url_file, write
from cases.rig.local import LocalCluster, copies


def show(control):
    c = LocalCluster(5)
    lines = Path(url_file("all", "12M")).read_bytes().splitlines(True)
    write("second", lines[::4])
    write("first", (line for at, line in enumerate(lines) if at % 4))
    c.must("submit", "t", "--shared", os.path.abspath("first"), "--keep", 1, "--mirror", "before-commit")
    old = set(copies())
    c.must("merge", "t", "--shared", os.path.abspath("second"), "--keep", 1)
    leader = c.leader()
    node, other = next(pair for pair in c.holders("t") if leader not in pair)
    back_up = f"cp -a cluster/{node}/data backup"
    shell(back_up, check=False)  # files may go meanwhile
    until(lambda: not old & set(copies()) and not copies("layer-*"), "the rewriting", 300)
    if control:
        shutil.rmtree("backup")
        shell(back_up, check=False)
    shell(f"cp -a backup/. cluster/{node}/data/", check=False)
    time.sleep(20)
    verdicts = []
    for _ in range(3):
        verdicts.append(c.attempt("verify", "t", timeout=30)[0])
        time.sleep(10)
    at_risk = c.table("t")["at_risk"]
    c.destroy_machine(other)
    got = c.digest("t")
    if got == digest_of("first", "second"):
        return False, "the table survived the loss of one machine"
    return True, f"verify exited {verdicts} and at_risk was {at_risk}, but with one machine lost: {got}"
