"""With no fault: a job reads `crawls/*/cdx/*`, whose files all stay still. Beside them lie folders that have
no `cdx` in them, and so no input, which a cleaner moves to an archive, twenty a second. The jobs must commit.
In the control those folders are moved the other way."""

import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    crawls, archive = Path(ROOT, "data", "crawls"), Path(ROOT, "archive")
    for number in range(10_000):
        write(crawls / "good" / "cdx" / str(number), [b"key %d\n" % number])
    archive.mkdir()
    source, target = (archive, crawls) if control else (crawls, archive)
    for number in range(1500):
        write(source / f"aborted{number}" / "crawl.log", [b"no input\n"])
    c = LocalCluster(3, inputs=[crawls.parent])

    def clean():
        for number in range(1500):
            os.rename(source / f"aborted{number}", target / f"aborted{number}")
            time.sleep(0.05)

    threading.Thread(target=clean, daemon=True).start()
    failures = []
    for _ in range(8):
        status, _, said = c.attempt("submit", "t", "--shared", crawls / "*" / "cdx" / "*", "--patience", "5s")
        if status != 0:
            failures.append(said[said.find("failed") :][:250])
    return bool(failures), f"{len(failures)} of 8 jobs failed: {failures[:1]}"
