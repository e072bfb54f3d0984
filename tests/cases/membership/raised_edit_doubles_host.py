"""As `edit-puts-both-copies-on-one-host`, but the edit raises `revision` and is copied to every host. In the
control, `revision` is left alone. With `unsynced`, nobody runs `cluster sync`. With `upgraded`, the edit is
made while a cluster of 0.6.0 is stopped for the upgrade.

A commit survives the loss of any one machine."""

import json

from cluster_fixture import BINARY

from cases.upgrades.second_upgrade_drops_added_hosts import LAST_RELEASE
from cases.rig.basics import ROOT, need, until, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import digest_of, url_file


def show(control, unsynced=False, upgraded=False):
    need(LAST_RELEASE.exists() or not upgraded, "the program of 0.6.0")
    c = HostCluster(7, program=LAST_RELEASE if upgraded else BINARY)
    config = c.config()
    members = {member["machine"] for member in config["etcd"]}
    spare = next(at for at, node in enumerate(config["nodes"]) if node["name"] not in config["keepers"])
    other = next(at for at in range(7) if at != spare and f"m{at}" not in members)
    c.must("cluster", "sync")
    c.stop(*range(7) if upgraded else [spare])
    c.program = BINARY
    host = c.host(other)
    config = c.config()
    config["nodes"][spare] |= {"address": f"{host}:7410", "http_address": f"{host}:7411"}
    config["revision"] += 0 if control else 1
    for file in [c.file, *map(c.file_of, range(7))]:
        file.write_text(json.dumps(config))
    if not unsynced and c.attempt("cluster", "sync", show=True)[0] != 0:
        return False, "the edit was refused"
    c.install(spare)
    c.start(*range(7))
    if wait(lambda: not c.running(spare), 5):
        return False, "the node was refused: " + c.log(spare)[-300:]
    c.ready()
    keys = url_file(ROOT + "/keys", "40M")
    c.must("submit", "t", keys, "--mirror", "before-commit", "--part-size", "1M")
    until(lambda: c.is_safe("t"), "ls to show no range at risk")
    doubled = sum(set(nodes) <= {f"n{spare}", f"n{other}"} for nodes in c.holders("t"))
    for at in spare, other:
        c.destroy(at)
    got = c.digest("t")
    return got != digest_of(keys), f"{doubled} parts are only on {host}; without it, cat gives {got}"
