"""The hosts' cluster folders are read-only, as docs/cluster.md allows, and a token is created over HTTP. The
operator's machine has no data folder, and may not make one. Its commands must go on working, and the cluster
file must still name the same folder of secrets. In the control the hosts' folders can be written."""

import json

from cluster_fixture import BINARY

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)
    for folder in [] if control else map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()
    hide_data = f'mount -t tmpfs -o ro none {c.data} && exec "$@"'
    elsewhere = ["unshare", "-m", "sh", "-c", hide_data, "sh", BINARY]
    c.must("cluster", "sync", program=elsewhere)
    status, body, _ = c.request(0, "POST", "/v1/tokens", json.dumps({"name": "portal", "allow": "read"}))
    assert status == 201, body
    commands = [("cluster", "sync"), ("ls",), ("token", "revoke", "portal"), ("cluster", "rotate")]
    exits = [c.attempt(*words, program=elsewhere, show=True)[0] for words in commands]
    c.attempt("cluster", "sync", at=(fresh := c.client("on-the-host")))
    secrets = c.config(fresh)["secrets"]
    return set(exits) != {0} or secrets != "secrets", f"exits {exits}; the secrets are in {secrets}"
