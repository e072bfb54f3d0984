"""A mirror yields to a job that takes minutes, and the clocks are set back by a day. It may yield for ten
minutes, which haste makes twenty seconds. In the control the clocks stay."""

import os
import time

from cases.jobs.clock_step_crashed import set_clock, start_with_own_clock
from cases.rig.basics import ROOT, until, wait
from cases.rig.disks import Mount
from cases.rig.inputs import url_lines, write


def show(control):
    c = start_with_own_clock(PREFIXSORT_HASTE="30")
    os.mkdir("long")
    write(ROOT + "/long/keys", [b"%099d\n" % number for number in range(400_000)])
    Mount(ROOT + "/long", ROOT + "/slow", ["--read-rate=200k"])
    long = c.detach("submit", "long", "--local", ROOT + "/slow/keys", "--nodes", "n3")

    def is_running():
        return c.json("job", "status", long, "--json")["state"] == "running"

    until(is_running, "the long job to run")
    c.must("submit", "t", "--local", write(ROOT + "/keys", url_lines("k", 2000)), "--nodes", "n0")
    time.sleep(2)
    assert not c.table("t")["mirrored"], "the mirror did not yield"
    if not control:
        set_clock(b"-1d\n")
    is_mirrored = wait(lambda: c.table("t")["mirrored"], 60)
    assert is_running(), "the long job ended too soon"
    return not is_mirrored, f"the table is {'' if is_mirrored else 'not '}mirrored"
