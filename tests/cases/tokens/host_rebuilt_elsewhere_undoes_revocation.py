"""A token is revoked over HTTP while n2 is down. Then the power fails, and n1's host is destroyed.

n1 is set up again at a new address, and starts with n2. The operator runs `cluster sync`, as n1 asks, before
n0 is back. Only one machine goes back in time. In the control n1 is set up at its old address."""

import json
import shutil
import time

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"a\nb\n")
    leaked = c.must("token", "create", "--allow", "write", "--name", "leaked").decode().strip()
    c.must("cluster", "sync")
    c.stop(2)
    assert c.ask(0, "/v1/tokens/leaked", "DELETE", timeout=90)[0] == 200
    c.stop(0, 1, kill=True)
    for folder in c.disk(1):
        shutil.rmtree(folder)
    if not control:
        config = c.config()
        node = config["nodes"][1]
        for field in ("address", "http_address"):
            node[field] = "127.0.9.2:" + node[field].rsplit(":", 1)[1]
        c.file.write_text(json.dumps(config))
    c.install(1)
    c.start(1, 2)
    time.sleep(3)
    c.attempt("cluster", "sync", show=True)
    c.start(0)
    c.ready(25, must=False)
    time.sleep(5)
    statuses = c.http_statuses(leaked)
    return 200 in statuses.values(), f"the revoked token gets {statuses}"
