"""The operator turns on `tls` for a running cluster on one machine, by an edit and `cluster sync`. The edit
may be refused, or wait for a restart, but the cluster must go on serving. In the control the edit changes
`threads`, which counts from the next start."""

import json
import time

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\n")
    agreed = c.file.read_text()
    c.file.write_text(json.dumps(c.config() | ({"threads": 2} if control else {"tls": True})))
    synced = c.attempt("cluster", "sync", show=True)[0]
    if c.config()["revision"] == json.loads(agreed)["revision"]:
        c.file.write_text(agreed)  # it was refused
    time.sleep(2)
    status, out, said = c.attempt("cat", "t")
    return out != b"a\n", f"sync exits {synced}; cat exits {status}: {said[-300:]}"
