"""A host is given back, and its disk is put into another node's host. The operator edits the node's two
addresses, runs `cluster sync` and starts it there. A table is then committed, and that host is lost. In the
control the node goes to a host of its own.

An edit may give a node another host, two nodes on one machine count as one copy, and a commit survives the
loss of any one machine."""

import json

from cases.rig.basics import ROOT, say, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import digest_of, url_file


def show(control):
    c = HostCluster(7)
    config = c.config()
    members = {member["machine"] for member in config["etcd"]}
    spare = next(at for at, node in enumerate(config["nodes"]) if node["name"] not in config["keepers"])
    other = next(at for at in range(7) if at != spare and f"m{at}" not in members)
    c.must("cluster", "sync")
    c.stop(spare)
    host = c.host(9 if control else other)
    config = c.config()
    config["nodes"][spare] |= {"address": f"{host}:7410", "http_address": f"{host}:7411"}
    c.file.write_text(json.dumps(config))
    if c.attempt("cluster", "sync", show=True)[0] != 0:
        return False, "the edit was refused"
    c.install(spare)
    c.start(spare)
    c.ready()
    keys = url_file(ROOT + "/keys", "40M")
    c.must("submit", "t", keys, "--mirror", "before-commit", "--part-size", "1M")
    until(lambda: c.is_safe("t"), "ls to show no range at risk")
    on_host = [at for at, node in enumerate(c.config()["nodes"]) if node["address"].startswith(host + ":")]
    names = {f"n{at}" for at in on_host}
    say(sum(set(nodes) <= names for nodes in c.holders("t")), "parts are only on", host)
    for at in on_host:
        c.destroy(at)
    got = c.digest("t")
    return got != digest_of(keys), f"without the one host {host}, cat gives {got}"
