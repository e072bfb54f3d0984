"""With no fault: a job reads `crawls/*/*.cdx`, whose files all stay still. Beside them, workers make folders
that hold only a log, and move each to an archive a moment later. No file that the pattern matches comes or
goes, so the jobs must commit. In the control the workers delete their folders."""

import itertools
import os
import shutil
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    crawls, archive = Path(ROOT, "data", "crawls"), Path(ROOT, "archive")
    for number in range(20_000):
        write(crawls / "good" / f"{number}.cdx", [b"key %d\n" % number])
    archive.mkdir()
    c = LocalCluster(3, inputs=[crawls.parent])

    def work():
        for number in itertools.count():
            write(crawls / f"work{number}" / "crawl.log", [b"no input\n"])
            time.sleep(0.05)
            if control:
                shutil.rmtree(crawls / f"work{number}")
            else:
                os.rename(crawls / f"work{number}", archive / f"work{number}")

    threading.Thread(target=work, daemon=True).start()
    failures = []
    for _ in range(8):
        status, _, said = c.attempt("submit", "t", "--shared", crawls / "*" / "*.cdx", "--patience", "5s")
        if status != 0:
            failures.append(said[said.find("failed") :][:250])
    return bool(failures), f"{len(failures)} of 8 jobs failed: {failures[:1]}"
