"""With no fault: finished folders, written beforehand, are renamed into the shared folder at five a second,
beside 10,000 old files. They are for the next job, so `--shared` jobs must commit. In the control, the same
files arrive without their folders. Variant: `local`."""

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
            if control:
                os.rename(staged / str(number) / "keys", shared / "old" / f"new{number}")
            else:
                os.rename(staged / str(number), shared / f"new{number}")
            time.sleep(0.2)

    threading.Thread(target=deliver, daemon=True).start()
    failures = []
    for _ in range(15):
        status, _, said = c.attempt("submit", "t", "--local" if local else "--shared", shared / "*" / "*")
        if status != 0:
            failures.append(said[said.find("failed") :][:200])
    return bool(failures), f"{len(failures)} of 15 jobs failed: {failures[:1]}"
