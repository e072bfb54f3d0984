"""Both holders of a key are paused, and a short `cat` and a look-up wait for them. The key is taken down, and
two seconds later the holders go on. In the control the reads begin after the takedown.

Neither may give that key: they come to it long after they could have heard of the takedown."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import need_luck
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(8, options=["--machines", 8])
    status = c.status()
    spare = {node["name"] for node in status["nodes"] if not node["keeper"]} - {status["leader"]}
    for number in range(40):
        c.must("submit", table := f"t{number}", "--mirror", "before-commit", stdin=b"a\nsecret %d\n" % number)
        holders = set(c.holders(table)[0])
        if status["leader"] not in holders and len(holders - spare) <= 1:
            break
    else:
        need_luck(False, "the holders are needed for the catalogue")
    gateway = int(min({node["name"] for node in status["nodes"]} - holders)[1:])
    pids = [c.pid(name) for name in holders]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    if control:
        c.must("takedown", "add", table, "--prefix", "secret")
    cat = subprocess.Popen(c.argv("cat", table), stdout=subprocess.PIPE)
    lookup = ThreadPoolExecutor().submit(c.ask, gateway, f"/v1/tables/{table}/keys?prefix=s")
    time.sleep(0.5)
    if not control:
        c.must("takedown", "add", table, "--prefix", "secret")
    time.sleep(2)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    seen = {"cat": (cat.communicate()[0], cat.returncode), "look-up": lookup.result()[1::-1]}
    return any(b"secret" in out for out, _ in seen.values()), str(seen)
