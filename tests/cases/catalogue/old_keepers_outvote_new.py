"""An edit of the racks moves four keepers of six, and its command is interrupted once they have agreed. Those
four stop, with disks as if they had only accepted the change. The rest are asked for a new token. Then only
the four run, and are asked for another. In the control, the command ends, and the rest must suffice.

No confirmed change of the secrets is lost."""

import json
import shutil

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster

ALL = range(12)


def show(control):
    c = HostCluster(len(ALL), memory="64M")
    c.must("cluster", "sync")
    stale, config = c.client("stale"), c.config()
    old = {int(name[1:]) for name in config["keepers"]}
    others = [n for n in ALL if n not in old]
    for n in ALL:
        config["nodes"][n]["rack"] = "a" if n in old else "bc"[others.index(n) % 2]
    untold = [
        (n, file, shutil.copy(file, f"{ROOT}/untold{n}-{number}"))
        for n in old
        for number, file in enumerate(
            (c.file_of(n), c.etc(n) + "/secrets/installed", f"{c.data}/n{n}/agreed/bundle")
        )
    ]
    c.file.write_text(json.dumps(config))
    c.attempt("cluster", "sync", program=None if control else c.interrupted(1))
    left = old - {int(name[1:]) for name in c.config(c.etc(0))["keepers"]}
    assert len(left) == 4, f"{left} are no longer keepers"
    rest = [n for n in ALL if n not in left]
    c.stop(*left, kill=True)
    for n, file, copy in untold:
        if n in left and not control:
            shutil.copy(copy, file)

    def create(name, at):
        return c.attempt("token", "create", "--name", name, "--allow", "read", at=at, show=True)[0] == 0

    confirmed = {"by-new": create("by-new", shutil.copytree(c.etc(0), ROOT + "/fresh")) or control}
    c.stop(*rest, kill=True)
    c.start(*left)
    c.ready(3, must=False)
    confirmed["by-old"] = create("by-old", stale)
    c.start(*rest)
    c.ready()
    assert create("by-all", stale)
    listed = c.must("token", "list", at=stale).decode()
    lost = [name for name, is_confirmed in confirmed.items() if is_confirmed and name not in listed]
    return bool(lost), f"confirmed: {confirmed}; lost: {lost}"
