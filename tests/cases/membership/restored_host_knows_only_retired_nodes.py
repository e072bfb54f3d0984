"""A cluster of three gets two new hosts, and two of the first three are drained and switched off. The third
is then restored whole, with its copy of the cluster's folder, from a backup of before that. In the control
one of the drained nodes still runs.

A machine that returns old needs nothing done: it fetches the changes of the cluster when it starts."""

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(3)
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    c.stop(0)
    shell(f"tar -C / -cf n0.tar {c.disk(0)[0]} {c.etc(0)}")
    c.start(0)
    c.ready()
    for machine in 3, 4:
        c.must("cluster", "add", c.host(machine))
        c.start(machine)
        c.ready()
    for name in "n1", "n2":
        c.must("cluster", "drain", name, "--retire")
        c.attempt("cluster", "replace", name, show=True)
    c.stop(*([2] if control else [1, 2]))

    c.stop(0, kill=True)
    shell(f"rm -rf {' '.join(c.disk(0))} {c.etc(0)} && tar -C / -xf n0.tar")
    c.start(0)
    wait(lambda: c.config(c.etc(0)) == c.config(), 40)
    is_ready = c.ready(10, must=False)
    c.attempt("cluster", "status", show=True)
    revisions = c.config(c.etc(0))["revision"], c.config()["revision"]
    return not is_ready, "n0 is at revision {} of {}; all is up: {}".format(*revisions, bool(is_ready))
