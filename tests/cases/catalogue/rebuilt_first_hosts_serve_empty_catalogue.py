"""A cluster grows from three machines to six. In a blackout the first three lose their disks. They are set
up again from the folder of `cluster init`, and the rest stay down. The control uses the latest folder.

A reader must not be told that there are no tables."""

import shutil

from cases.rig.hosts import HostCluster


def rebuild_first_hosts(control):
    """Returns the cluster, and the folder that they were set up from."""
    c = HostCluster(3)
    first = c.client("first")
    for machine in 3, 4, 5:
        c.must("cluster", "add", c.host(machine))
        c.install(machine)
        c.start(machine)
        c.ready()
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"a\n")
    c.stop(*range(6), kill=True)
    source = c.admin if control else first
    for machine in 0, 1, 2:
        for folder in *c.disk(machine), c.etc(machine):
            shutil.rmtree(folder)
        shutil.copytree(source, c.etc(machine))
    c.start(0, 1, 2)
    return c, source


def show(control):
    c, source = rebuild_first_hosts(control)
    status, out, said = c.attempt("ls", at=source)
    return status == 0 and b"index" not in out, f"`ls` exits {status}: {out!r} {said}"
