"""Two hosts are added, and tables are stored. A script then writes its template, which is from before that,
to ONE running host, with a high `revision`. That node logs that it ignores the file, since it drops nodes.
Later all hosts restart. In the control the template keeps its old `revision`.

With one machine at fault, reads and jobs succeed, and a cluster file may not drop nodes."""

import json

from cases.rig.basics import say, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    template = c.config()
    for machine in 4, 5:
        c.must("cluster", "add", c.host(machine))
        c.install(machine)
        c.start(machine)
        c.ready()
    names = [f"t{number}" for number in range(6)]
    for name in names:
        c.put(name, url_lines(name, 20_000), "--mirror", "before-commit", "--part-size", "32K")

    def sizes():
        return [len(c.config(c.etc(machine))["nodes"]) for machine in range(6)]

    c.file_of(3).write_text(json.dumps(template | ({} if control else {"revision": 20}), indent=2))
    wait(lambda: set(sizes()) == {4}, 25)
    c.show_events(3, "cluster_file_ignored", 1)
    say("nodes in each host's file:", sizes())
    c.attempt("cluster", "sync", show=True)
    c.stop(*range(6))
    c.start(*range(6))
    c.ready(20, must=False)
    c.attempt("ls", timeout=10, show=True)
    statuses = [c.attempt("cat", name, timeout=5)[0] for name in names]
    return set(sizes()) != {6}, (
        f"nodes in each host's file: {sizes()}, and in the operator's {len(c.config()['nodes'])}; "
        f"n4 and n5 run: {c.running(4), c.running(5)}; cat exits {statuses}"
    )
