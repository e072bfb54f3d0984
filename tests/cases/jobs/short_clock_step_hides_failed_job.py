"""A job takes half a minute and commits. The clocks are then set back by less than it took, and the table's
next job fails. In the control the clocks stay.

`table_last_job_failed` shows that, and is what the manual says to alert on."""

import subprocess
import time

from cases.jobs.clock_step_crashed import set_clock, start_with_own_clock
from cases.rig.basics import until


def show(control):
    c = start_with_own_clock()
    first = subprocess.Popen(c.argv("submit", "t"), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    until(lambda: b"open_job_age_seconds{" in c.ask(0, "/metrics")[1])
    time.sleep(30)
    first.communicate(b"a\nb\n")
    assert first.returncode == 0
    if not control:
        set_clock(b"-20\n")
    time.sleep(2)  # for which the nodes keep the old offset
    assert c.attempt("submit", "t", "/dev/null")[0] == 1
    lines = c.ask(0, "/metrics")[1].decode().splitlines()
    failed = next(line for line in lines if line.startswith('prefixsort_table_last_job_failed{table="t"}'))
    return not failed.endswith(" 1"), failed
