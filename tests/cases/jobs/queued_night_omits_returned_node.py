"""A night is queued while a node is down and retired for that. The node is back before the night starts."""

import subprocess
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines, url_lines


def show(control):
    c = HostCluster(5)
    keys, pattern = local_files(5, 1000)
    night = ("submit", "index", "--local", pattern, "--mirror", "before-commit")
    c.must(*night)
    c.stop(4, kill=True)
    c.must("cluster", "drain", "n4", show=True)
    ahead = subprocess.Popen(
        c.argv("merge", "index", "-"),
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )  # a slow upload
    assert ahead.stdin
    ahead.stdin.write(b"".join(url_lines("up", 100000)))
    ahead.stdin.flush()
    time.sleep(2)

    def bring_back():
        c.start(4)
        c.ready()
        time.sleep(2)

    if control:
        bring_back()
    job = subprocess.Popen(c.argv(*night), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    time.sleep(2)
    if not control:
        bring_back()
        c.attempt("job", "list", show=True)
        if job.poll() is not None:
            raise RuntimeError("the night did not wait")
    ahead.communicate(timeout=60)
    said = job.communicate(timeout=60)[1].decode()
    say(said)
    got = c.must("cat", "index")
    return (
        job.returncode == 0 and got != sorted_lines(keys),
        f"the night exits {job.returncode}; the table has "
        f"{sum(b',host' in k for k in got.splitlines())} of the nodes' {len(keys)} keys",
    )
