"""The hosts' cluster folders are read-only, and a token has been created. The stopped cluster is moved to
new disks as the manual says: the edited file goes to all hosts, the nodes start, and `cluster sync` runs. It
must then serve, and know the token. In the control the data folders are renamed on their old disks."""

import json

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)

    def remount(mode):
        for folder in map(c.etc, ALL):
            shell(f"mount -o remount,bind,{mode} {folder}")

    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder}")
    remount("ro")
    c.start(*ALL)
    c.ready()
    c.must("submit", "t", stdin=b"b\na\n")
    token = c.must("token", "create", "--allow", "read").decode().strip()
    c.must("cluster", "sync")
    c.stop(*ALL)

    config = c.config()
    for node in config["nodes"]:
        old, node["dir"] = node["dir"], node["dir"] + "-moved"
        shell(f"mv {old} {node['dir']}" if control else f"cp -a {old} {node['dir']} && rm -r {old}")
    remount("rw")
    for file in [c.file, *map(c.file_of, ALL)]:
        file.write_text(json.dumps(config))
    remount("ro")
    c.start(*ALL)
    assert wait(lambda: all("edit_not_agreed" in c.log(machine) for machine in ALL), 60)
    synced, _, said = c.attempt("cluster", "sync", show=True)
    wait(lambda: synced == 0 or c.attempt("cluster", "sync", show=True)[0] == 0, 30)
    serves = bool(c.ready(60 if synced == 0 else 10, must=False))
    statuses = c.http_statuses(token)
    saw = f"sync exits {synced}: {said[-250:]}; it serves: {serves}; the token gets {statuses}"
    return not serves or set(statuses.values()) != {200}, saw
