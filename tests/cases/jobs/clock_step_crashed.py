"""The clocks are stepped forward by an hour while a job is queued. No process restarts."""

import glob
import os
import subprocess
import time

from cases.rig.basics import ROOT, need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write


def set_clock(offset):
    write(ROOT + "/clock.new", [offset])
    os.rename(ROOT + "/clock.new", ROOT + "/clock")


def start_with_own_clock(**settings):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(libraries, "libfaketime: run scripts/setup --test")
    set_clock(b"+0\n")
    c = HostCluster(4, start=False)
    c.start(
        *range(4),
        env={
            "LD_PRELOAD": libraries[0],
            "FAKETIME_TIMESTAMP_FILE": ROOT + "/clock",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        | settings,
    )
    c.ready()
    return c


def show(control):
    c = start_with_own_clock()
    time.sleep(2)
    # An upload that is still open keeps the table's next job in the queue.
    ahead = subprocess.Popen(
        c.argv("submit", "index", "/dev/stdin"), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    assert ahead.stdin
    ahead.stdin.write(b"".join(url_lines("a", 50000)))
    ahead.stdin.flush()
    time.sleep(2)
    job = c.detach("submit", "index", "--shared", write(ROOT + "/in.txt", url_lines("b", 50000)))
    if not control:
        set_clock(b"+1h\n")
    time.sleep(3)
    ahead.communicate(timeout=60)
    c.must("job", "wait", job)
    report = c.report(job)
    if not all(map(c.running, range(4))):
        raise RuntimeError("a node has ended")
    return bool(report["crashed"]), "no node restarted or paused, and the report has " + str(
        {key: report[key] for key in ("crashed", "crash_free", "unknown")}
    )
