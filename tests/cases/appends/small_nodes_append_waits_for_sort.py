"""At `64M`, a hundred lines are posted while another table's job sorts for minutes. They must not wait for
it, and no node may pass its memory. In the control there is no such job."""

from cases.appends._posts import append, lines
from cases.appends._slow_sorts import cluster_with_slow_input, start_sorts


def show(control, count=100):
    c = cluster_with_slow_input("64M")
    c.must("append", "live", stdin=b"first\n")
    start_sorts(c, 0 if control else 1)
    status, text, seconds = append(c, "live", lines(count), timeout=30)
    peaks = c.peaks()
    return status != 200 or max(peaks.values()) > 64, f"{status} after {seconds} s: {text[:120]}; {peaks} MiB"
