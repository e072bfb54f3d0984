"""A table keeps one version. A client uploads an appended night, behind another job of that table, and is
paused for 70 s, well within its patience. The other job commits meanwhile. In the control the pause is 5 s,
and the client then waits for a thin link, so that both uploads take as long."""

import glob
import os
import signal
import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    old, new = ([os.urandom(24).hex().encode() for _ in range(count)] for count in (2000, 400_000))
    files = c.write("a", old), c.write("b", new)
    c.must("submit", "t", files[0], "--keep", 1, "--mirror", "before-commit")
    ahead = subprocess.Popen(c.argv("submit", "t", "--mirror", "before-commit"), stdin=subprocess.PIPE)
    until(lambda: len(c.json("job", "list", "--json")["jobs"]) == 2, "the other job")
    c.slow_links("16mbit")
    client = c.spawn("submit", "t", *files, "--patience", "10m")
    until(lambda: len(glob.glob(f"{c.data}/n*/data/*/chunk-*")) > 2, "chunks")
    client.send_signal(signal.SIGSTOP)
    ahead.communicate(b"other\n", timeout=60)
    assert ahead.returncode == 0
    if control:
        c.slow_links("400kbit")
        time.sleep(5)
        client.send_signal(signal.SIGCONT)
    time.sleep(65 if control else 70)
    for machine in range(3):
        shell(f"tc -n m{machine} qdisc del dev eth0 root")
    client.send_signal(signal.SIGCONT)
    said = client.communicate(timeout=60)[1].decode().strip().splitlines()[-1]
    if client.returncode == 0:
        assert c.keys("t") == sorted(old + new)
    return client.returncode != 0, f"submit exits {client.returncode}: {said}"
