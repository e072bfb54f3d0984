"""The operator gives the secrets' folder another name, by an edit of `secrets` that `cluster sync` accepts.
Later all secrets are rotated. That must work while the cluster runs, and end the old certificate. In the
control the edit changes `threads` instead."""

import json
import shutil

from cases.rig.hosts import HostCluster, etcd_serves


def show(control):
    c = HostCluster(4)
    old = c.client("old") + "/secrets"
    shutil.copytree(c.admin + "/secrets", c.admin + "/private")
    field, value = ("threads", 2) if control else ("secrets", "private")
    c.file.write_text(json.dumps(c.config() | {field: value}))
    status, _, said = c.attempt("cluster", "sync", show=True)
    if status == 2 and not control:
        return False, f"the edit is refused: {said}"
    assert status == 0, said
    c.must("cluster", "rotate")
    status, _, said = c.attempt("cluster", "rotate", "--finish", timeout=150)
    trusting = [one["machine"] for one in c.config()["etcd"] if etcd_serves(one["address"], old, old)]
    states = [one["state"] for one in c.status()["etcd"]]
    saw = f"--finish exits {status}: {said}; {trusting} take the old certificate; etcd shows as {states}"
    return status != 0 or bool(trusting), saw
