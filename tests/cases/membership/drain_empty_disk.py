"""One machine is down, and another has started without its data disk. The second is drained.
The drain must not succeed while the table is unreadable. Once the first is back, it must succeed, and leave
the table safe without the second."""

import contextlib
import os
import subprocess
import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(7)
    keys = url_lines("a", 400000)
    c.put("index", keys, "--mirror", "before-commit")
    time.sleep(3)
    held = [{name for _, _, names in os.walk(c.disk(i)[0] + "/data") for name in names} for i in range(7)]
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    down, drained = next(
        (a, b) for a in range(7) for b in range(7) if a != b and b not in members and held[a] & held[b]
    )
    c.stop(down, drained, kill=True)
    if not control:
        os.rename(c.disk(drained)[0], ROOT + "/not-mounted")
    c.start(drained)
    c.ready()
    drain = c.spawn_for_text("cluster", "drain", f"n{drained}", "--retire")
    with contextlib.suppress(subprocess.TimeoutExpired):
        drain.wait(45)  # over twice the silence limit
    c.attempt("ls", show=True)
    if drain.poll() == 0 and c.attempt("cat", "index")[1] != sorted_lines(keys):
        return True, "the drain exited 0, and the table is unreadable"
    waited = drain.poll() is None
    if waited:
        c.start(down)
    try:
        said = drain.communicate(timeout=120)[0]
    except subprocess.TimeoutExpired:
        return True, f"the drain had not ended 120 s after n{down} was back"
    safe = c.is_safe("index")
    c.stop(drained)
    whole = c.attempt("cat", "index")[1] == sorted_lines(keys)
    return (
        drain.returncode != 0 or not safe or not whole,
        f"the drain exited {drain.returncode}; waited: {waited}, safe: {safe}, whole: {whole}; {said[-400:]}",
    )
