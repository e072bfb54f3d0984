"""Someone who has the token, but not the authority's key, gives a node an address on another host. The
operator then rotates the secrets. In the control the operator has made that edit.

The new secrets must not go there until the operator has seen that address."""

import json
from pathlib import Path

from cases.rig.hosts import HostCluster


def show(control, host=9):
    c = HostCluster(4)
    other = c.admin if control else c.client("other")
    config = c.config(other)
    config["nodes"].append(
        config["nodes"][3]
        | {"name": "n4", "address": f"{c.host(host)}:7500", "dir": f"{c.data}/n4"}
        | {"http_address": f"{c.host(3)}:7501", "machine": "m3" if host == 3 else "m4"}
    )
    Path(other, "cluster.json").write_text(json.dumps(config))
    c.must("cluster", "sync", at=other)
    status, _, said = c.attempt("cluster", "rotate", show=True)
    if control or status == 0:
        return control == (status != 0), f"rotate exits {status}: {said[-300:]}"
    c.must("cluster", "sync")
    c.must("cluster", "add", c.host(5))
    if c.attempt("cluster", "rotate")[0] == 0:
        return True, "a plain sync or an add has named that host"
    c.must("cluster", "sync", "--authority-key", c.admin + ".ca-key.pem")
    c.must("cluster", "rotate")
    return c.host(host) not in said, f"rotate says: {said}"
