"""Someone who has the token, but not the authority's key, adds an output root and creates two tokens. The
operator makes changes too, and then rotates. In the control the operator has done all of it.

The rotation must name just those three, and go on only once each is gone or approved."""

import json
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    other = c.admin if control else c.client("other")
    Path(other, "cluster.json").write_text(json.dumps(c.config(other) | {"output_roots": [ROOT + "/loot"]}))
    c.must("cluster", "sync", at=other)
    c.must("token", "create", "--allow", "write", "--name", "by-command", at=other)
    if not control:
        body = json.dumps({"name": "by-http", "allow": "write"})
        assert c.request(0, "POST", "/v1/tokens", body)[0] == 201
    c.must("cluster", "sync")
    c.must("token", "create", "--allow", "read", "--name", "reading-room")
    c.must("cluster", "add", c.host(3))
    c.install(3)
    c.start(3)
    c.ready()

    status, _, said = c.attempt("cluster", "rotate", show=True)
    if control or status == 0:
        return control == (status != 0), f"rotate exits {status}: {said[-300:]}"
    named = [name for name in ("loot", "by-command", "by-http", "reading-room", "n3") if f'{name}"' in said]
    c.must("token", "revoke", "by-http")
    approved = c.attempt("cluster", "sync", "--authority-key", c.admin + ".ca-key.pem", show=True)[2]
    c.must("cluster", "rotate")
    c.must("cluster", "rotate", "--finish")
    c.must("cluster", "rotate")  # the new key has taken over the approvals
    return named != ["loot", "by-command", "by-http"] or "loot" not in approved, f"rotate names {named}"
