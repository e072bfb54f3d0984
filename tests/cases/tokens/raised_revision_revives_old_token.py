"""The secrets are rotated. n3 fails before `--finish`, so it is drained, as that command advises. When it is
mended, the operator copies the current folder over n3's, corrects a setting there, raises `revision`, and
starts it. In the control, `revision` is left alone.

`--finish` "ends the old ones". The manual says that a raised cluster file is passed on, but not secrets."""

import json
import shutil

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    stolen = c.token
    c.must("cluster", "rotate")
    c.stop(3, kill=True)
    c.must("cluster", "drain", "n3")
    c.must("cluster", "rotate", "--finish")
    assert set(c.http_statuses(stolen).values()) == {401}

    shutil.copytree(c.admin, c.etc(3), dirs_exist_ok=True)
    edited = c.config() | {"threads": 3}
    edited["revision"] += 0 if control else 1
    c.file_of(3).write_text(json.dumps(edited, indent=2))
    c.start(3)
    wait(lambda: c.http_statuses(stolen)["n0"] == 200, 15)
    answers = c.http_statuses(stolen)
    c.attempt("cluster", "sync", show=True)
    later = c.http_statuses(stolen)
    removed = c.ask(0, "/v1/tables/index", "DELETE", token=stolen)[0]
    return 200 in later.values(), (
        f"the ended token gets {answers}, and after `cluster sync` {later}; its DELETE gets {removed}"
    )
