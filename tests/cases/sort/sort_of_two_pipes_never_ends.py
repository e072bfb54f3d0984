"""Sorts a large gzip file and two named pipes, which one script fills in turn. The first pipe has several
CDX files, each with its header. In the control, `--skip-cdx-header` is left out.
"""

import gzip
import os
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

WRITER = "for i in $(seq 30); do echo ' CDX N b'; seq 30000; sleep 0.1; done > first; echo z > second"


def show(control):
    Path("old.gz").write_bytes(gzip.compress(b"".join(b"%080d\n" % n for n in range(400_000)), 1))
    os.mkfifo("first")
    os.mkfifo("second")
    options = ["--parallel", "3", "-S", "1G", "-o", "out"] + ([] if control else ["--skip-cdx-header"])
    # Which thread gets which file is left to chance.
    for run in range(1, 4):
        writer = subprocess.Popen(["sh", "-c", WRITER])
        try:
            subprocess.run([BINARY, "sort", *options, "old.gz", "first", "second"], check=True, timeout=30)
        except subprocess.TimeoutExpired:
            return True, f"in run {run}, a sort of 3 s had not ended after 30 s"
        writer.wait()
    return False, "all sorts ended"
