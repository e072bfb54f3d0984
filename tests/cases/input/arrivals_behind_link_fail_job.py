"""With no fault: the pattern is `current/*`, where `current` is a link to a folder of 10,000 files, and
finished files keep being renamed into that folder. They are for the next job, so `--shared` jobs must commit.
In the control, the pattern names the folder itself."""

import itertools
import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT, "data", "2027")
    for number in range(10_000):
        write(folder / f"old{number}", [b"old %d\n" % number])
    os.symlink("2027", link := folder.parent / "current")
    c = LocalCluster(3, inputs=[folder.parent])

    def deliver():
        for number in itertools.count():
            os.rename(write(Path(ROOT, "draft"), [b"new %d\n" % number]), folder / f"new{number}")
            time.sleep(0.01)

    threading.Thread(target=deliver, daemon=True).start()
    for tries in range(1, 9):
        status, _, said = c.attempt("submit", "t", "--shared", (folder if control else link) / "*")
        if status != 0:
            return True, f"job {tries} exits {status}: {said[said.find('failed'):][:200]}"
    return False, "8 jobs committed"
