"""Both copies of a range of the version that was backed up last have rotted unseen. The current version was
sorted from scratch, and it and the place are sound, so its backup must succeed. The control has no rot."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.disks import flip
from cases.rig.inputs import url_file
from cases.rig.local import copies


def show(control):
    c = cluster_with_vault()
    job = c.commit("submit", "t", url_file("keys", "4M"), "--mirror", "before-commit")["job"]
    c.must("backup", "t", VAULT + "/t")
    c.must("submit", "t", "keys", url_file("more", "100K", seed=2), "--from-scratch")
    if not control:
        for path in max(copies(job=job).values(), key=lambda all: (len(all), os.path.getsize(all[0]))):
            flip(path)
    status, _, said = c.attempt("backup", "t", VAULT + "/t", timeout=40)
    return status != 0, f"backup exits {status}: {said[-300:]}"
