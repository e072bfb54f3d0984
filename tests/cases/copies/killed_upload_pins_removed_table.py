"""An appended night's client is stopped with Ctrl-C, and the table is then removed to make room. Nobody reads
it, so its space must be free after 30 s. In the control, the client is left to finish."""

import glob
import os
import signal
import time

from cases.rig.basics import say, until, wait
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def stored_mb(pattern):
    return sum(map(os.path.getsize, glob.glob(f"cluster/n*/data/*/{pattern}"))) / 1e6


def show(control):
    old, new = url_file("old", "30M", 1), url_file("new", "150M", 2)
    c = LocalCluster(3)
    c.must("submit", "t", old, "--mirror", "before-commit")
    until(lambda: not glob.glob("cluster/n*/data/*/chunk-*"), "the first night's chunks to go")
    client = c.spawn("submit", "t", old, new)
    while not glob.glob("cluster/n*/data/*/chunk-*"):
        assert client.poll() is None
        time.sleep(0.005)
    if not control:
        client.send_signal(signal.SIGINT)
    client.wait(100)
    say(client.returncode, [job["state"] for job in c.json("job", "list", "--json")["jobs"]])
    before = stored_mb("segment-*")
    c.must("rm", "t")
    began = time.time()
    is_free = wait(lambda: not glob.glob("cluster/n*/data/*/segment-*"), 80)
    return not is_free, (
        f"{time.time() - began:.0f} s after `rm`, {stored_mb('segment-*'):.1f} of its {before:.1f} MB "
        f"are still stored; `ls` shows {c.tables()}"
    )
