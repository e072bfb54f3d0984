"""As `steady-folders-fail-job`, with `--local` on four nodes that each have 10,000 files and get folders of
their own. In the control, nothing arrives."""

import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    data, staged = Path(ROOT, "data"), Path(ROOT, "staged")
    nodes = [f"n{number}" for number in range(4)]
    for node in nodes:
        for number in range(10_000):
            write(data / node / "old" / str(number), [b"old %d\n" % number])
        for number in range(500):
            write(staged / node / str(number) / "keys", [b"new %d\n" % number])
    c = LocalCluster(4, memory="256M", inputs=[data])

    def deliver():
        for number in range(0 if control else 500):
            for node in nodes:
                os.rename(staged / node / str(number), data / node / f"new{number}")
            time.sleep(0.2)

    threading.Thread(target=deliver, daemon=True).start()
    failures = []
    for _ in range(8):
        status, _, said = c.attempt("submit", "t", "--local", data / "{node}" / "*" / "*")
        if status != 0:
            failures.append(said[said.find("failed") :][:200])
    return bool(failures), f"{len(failures)} of 8 jobs failed: {failures[:1]}"
