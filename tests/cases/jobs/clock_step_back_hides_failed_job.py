"""A job commits, the clocks are set back by an hour, and the table's next job fails. The metrics must show
that, and confirmed writes must outlast a restart. In the control the clocks stay."""

import time

from cases.jobs.clock_step_crashed import set_clock, start_with_own_clock


def show(control):
    c = start_with_own_clock()
    c.must("submit", "t", stdin=b"a\nb\n")
    if not control:
        set_clock(b"-1h\n")
    time.sleep(2)  # for which the nodes keep the old offset
    assert c.attempt("submit", "t", "/dev/null")[0] == 1
    lines = c.ask(0, "/metrics")[1].decode().splitlines()
    failed = next(line for line in lines if line.startswith('prefixsort_table_last_job_failed{table="t"}'))
    c.must("takedown", "add", "t", "--prefix", "a")
    c.stop(*range(4), kill=True)
    c.start(*range(4))
    c.ready()
    return not failed.endswith(" 1") or c.keys("t") != [b"b"], f"{failed}; the table has {c.keys('t')}"
