"""As `new_disks_end_created_tokens`, but one more token was created by `POST /v1/tokens`. The stopped
cluster's data folders are moved to new disks at the same paths, and `cluster sync` is the first command, as
docs/cluster.md says. The tokens must be valid again. In the control, none was made over HTTP."""

import json

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()
    token = c.must("token", "create", "--allow", "read", "--name", "portal").decode().strip()
    if not control:
        status, body, _ = c.request(0, "POST", "/v1/tokens", json.dumps({"name": "crawler", "allow": "read"}))
        assert status == 201, body
        token = json.loads(body)["token"]
    c.stop(*ALL)
    shell(f"cp -a {c.data} {c.data}.new && rm -r {c.data} && mv {c.data}.new {c.data}")
    c.start(*ALL)
    c.ready()
    c.must("cluster", "sync", at=c.client("without-key"))
    assert set(c.http_statuses(token).values()) == {401}, "a client has vouched for the tokens"
    c.attempt("cluster", "sync", show=True)
    c.attempt("token", "list", show=True)
    is_known = wait(lambda: set(c.http_statuses(token).values()) == {200}, 10)
    return not is_known, f"the token gets {c.http_statuses(token)}"
