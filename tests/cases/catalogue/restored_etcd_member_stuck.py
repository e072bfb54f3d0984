"""A whole cluster is restored from a backup whose first machine was copied one job later than the others."""

import os
import shutil
import signal
import time

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    keys = url_lines("a", 1000)
    c.put("index", keys, "--mirror", "before-commit")
    c.put("other", keys, "--mirror", "before-commit")

    def back_up(*machines):
        for i in machines:
            c.signal(i, signal.SIGSTOP)  # so each copy is a snapshot
            for folder in filter(os.path.exists, c.disk(i)):
                shutil.copytree(folder, f"{ROOT}/backup/{os.path.basename(folder)}")
            c.signal(i, signal.SIGCONT)

    if not control:
        back_up(1, 2, 3)
        for night in range(1):
            c.put("other", url_lines("b", 1000, night))
        time.sleep(1)
        back_up(0)
    else:
        c.stop(*range(4))
        shutil.copytree(c.data, ROOT + "/backup")
    for attempt in range(1, 7):  # which member wins etcd's first election is chance
        c.stop(*range(4), kill=True)
        shutil.rmtree(c.data)
        shutil.copytree(ROOT + "/backup", c.data)
        c.start(*range(4))
        if c.ready(120, must=False):
            say(f"restore {attempt}: all up")
            continue
        c.attempt("cluster", "status", show=True)
        down = [member["machine"] for member in c.status()["etcd"] if member["state"] != "up"]
        say("now one other machine fails")
        c.stop(1 if "m1" not in down else 2, kill=True)
        time.sleep(10)
        code = c.attempt("cat", "index", show=True)[0]
        return (
            True,
            f"restore {attempt}: the etcd member of {down} is still "
            f"down after 120 s; with one machine off, cat exits {code}",
        )
    return False, "every etcd member came up in 6 restores"
