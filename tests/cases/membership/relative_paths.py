"""The cluster file names data folders by relative paths, as docs/cluster.md allows. Then `cluster sync` is
run."""

import json
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(4, start=False)
    file = c.config()
    for node in file["nodes"]:
        node["dir"] = "data/" + node["name"]
    for member in file["etcd"]:
        member["dir"] = "data/etcd-" + member["machine"]
    with open(c.admin + "/cluster.json", "w") as out:
        json.dump(file, out)
    for i in range(4):
        c.install(i)
    c.start(*range(4))
    time.sleep(2)
    if not any(c.running(i) for i in range(4)):
        return False, "the nodes refuse a relative data folder"
    c.ready()
    keys = url_lines("a", 50000)
    c.put("index", keys, "--mirror", "before-commit")
    if not control:
        c.attempt("cluster", "sync", show=True)
    where = c.config(c.etc(1))["nodes"][1]["dir"]
    say("n1's own file now puts its data in", where)
    c.stop(*range(4))
    c.start(*range(4))
    c.ready()
    c.attempt("ls", show=True)
    code, out, err = c.attempt("cat", "index")
    if (code, out) == (0, sorted_lines(keys)):
        return False, "the table is whole after a restart"
    return (
        True,
        f'sync changed "data/n1" to "{where}" on every host; after a restart the cluster lists {c.tables()}',
    )
