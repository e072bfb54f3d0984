"""The power fails while a `--shared` job sorts, and one more file reaches its input folder before the nodes
are back. No listed file changes. The control kills the nodes too, but their disks keep what was written."""

import os
from pathlib import Path

from cases.catalogue._power import PoweredCluster
from cases.rig.basics import ROOT, say, shell
from cases.rig.watch import IN_OPEN, Watch


def show(control):
    os.mkdir("in")
    for number in range(8):
        shell(f"seq -f 'http://site{number}.example/page/%.0f' 700000 > in/{number}.txt")
    c = PoweredCluster(4, 512)
    opened = Watch("in/0.txt", IN_OPEN)
    job = c.detach("submit", "t", "--shared", f"{ROOT}/in/*.txt")
    opened.wait()  # the phase is `sorting` already while the files are listed, which opens none
    c.power_off(gently=control)
    say(shell(f"find {c.data}/n*/lists -type f -printf '%p has %s bytes\\n'", check=False))
    Path("in/later.txt").write_text("http://later.example/\n")
    c.power_on()
    status, _, said = c.attempt("job", "wait", job)
    keys = c.must("cat", "t").count(b"\n") if status == 0 else 0
    return keys != 8 * 700000, f"`job wait` exits {status}, and the table has {keys} keys: {said[-500:]}"
