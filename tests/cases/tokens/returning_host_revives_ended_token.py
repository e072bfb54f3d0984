"""The secrets are rotated. n3 fails before `--finish`, so it is drained, as that command advises. Later a
script edits a setting on all running hosts, raises `revision`, and the operator runs `cluster sync`. n3 is
then mended, and starts with the folder that it had. In the control, `revision` is left alone.

`--finish` "ends the old ones". A raised file gives way only to a host with "a command's last change"."""

import json

from cases.rig.basics import until, wait
from cases.rig.hosts import HostCluster


def show(control, sync=True):
    c = HostCluster(4)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    stolen = c.token
    c.must("cluster", "rotate")
    c.stop(3, kill=True)
    c.must("cluster", "drain", "n3")
    c.must("cluster", "rotate", "--finish")

    edited = c.config() | {"threads": 3}
    edited["revision"] += 0 if control else 1
    for file in [c.file, *map(c.file_of, range(3))]:
        file.write_text(json.dumps(edited, indent=2))
    if sync:
        until(lambda: c.attempt("cluster", "sync", show=True)[0] == 0, "the sync")
    assert set(c.http_statuses(stolen).values()) == {401}

    c.start(3)
    wait(lambda: c.http_statuses(stolen)["n0"] == 200, 20)
    answers = c.http_statuses(stolen)
    c.attempt("cluster", "sync", show=True)
    later = c.http_statuses(stolen)
    removed = c.ask(0, "/v1/tables/index", "DELETE", token=stolen)[0]
    return 200 in later.values(), (
        f"the ended token gets {answers}, and after `cluster sync` {later}; its DELETE gets {removed}"
    )
