"""With no fault: five times a second a staged folder gets its `_SUCCESS` and is renamed into the shared
folder, beside 10,000 old files. They are for the next job, so jobs must commit. In the control, they get no
marker. Variant: `local`."""

import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control, local=False):
    shared, staged = Path(ROOT, "data", "shared"), Path(ROOT, "staged")
    for number in range(10_000):
        write(shared / "old" / str(number), [b"old %d\n" % number])
    for number in range(500):
        write(staged / str(number) / "keys", [b"new %d\n" % number])
    c = LocalCluster(3, inputs=[shared.parent])

    def deliver():
        for number in range(500):
            if not control:
                (staged / str(number) / "_SUCCESS").touch()
            os.rename(staged / str(number), shared / f"new{number}")
            time.sleep(0.2)

    threading.Thread(target=deliver, daemon=True).start()
    failures = []
    for _ in range(15):
        status, _, said = c.attempt("submit", "t", "--local" if local else "--shared", shared / "*" / "*")
        if status != 0:
            failures.append(said[said.find("failed") :][:200])
    return bool(failures), f"{len(failures)} of 15 jobs failed: {failures[:1]}"
