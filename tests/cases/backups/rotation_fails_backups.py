"""Backups and restores run in a row, with the current secrets, while the secrets are rotated. No
machine has a fault, so all must succeed. It rotates up to eight times, since the window is short. The control
only syncs."""

import os
import threading
import time

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file

VAULT = ROOT + "/vault"


def show(control):
    os.mkdir(VAULT)
    c = HostCluster(4, options=["--output-root", VAULT])
    c.must("submit", "t", "--mirror", "before-commit", url_file("keys", "3M"))
    c.must("backup", "t", VAULT + "/old")
    failed: list[str] = []
    is_over = threading.Event()

    def repeat(*words):
        while not is_over.wait(0.02):
            status, _, said = c.attempt(*words)
            if status != 0:
                failed.append(f"`{' '.join(words[:2])}` exits {status}: {said}")

    commands = ("backup", "t", VAULT + "/t"), ("restore", "copy", VAULT + "/old", "--from-scratch")
    threads = [threading.Thread(target=repeat, args=words, daemon=True) for words in commands]
    for thread in threads:
        thread.start()
    for _ in range(8):
        if control:
            c.must("cluster", "sync")
        else:
            c.must("cluster", "rotate")
            c.must("cluster", "rotate", "--finish")
        time.sleep(1.5)
        say("the leader is", c.ready()["leader"])
        if failed:
            break
    is_over.set()
    for thread in threads:
        thread.join()
    return bool(failed), f"{len(failed)} commands failed: {failed[:1]}"
