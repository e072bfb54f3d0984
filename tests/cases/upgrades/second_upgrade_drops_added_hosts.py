"""A cluster is upgraded, changed once, and taken back to 0.6.0 by restoring the backup from before, with the
current cluster file, as docs/backup.md says. Under 0.6.0, n4 fails and is drained, and two hosts are
added. After the second upgrade tables are stored, n4 is mended and starts, and later all hosts restart.
Nobody edits a file. In the control, n4 is up for the adds.

A node that was down fetches changes when it starts."""

from cluster_fixture import BINARY

from cases.rig.basics import need, shell, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines
from cases.runner import OLD_RELEASE

LAST_RELEASE = OLD_RELEASE.with_name("0.6.0")


def show(control, sync=True):
    need(LAST_RELEASE.exists(), "the program of 0.6.0")
    c = HostCluster(5, program=LAST_RELEASE)
    c.put("index", url_lines("a", 2000), "--mirror", "before-commit")

    def restart(program, machines, meanwhile="true"):
        c.stop(*range(7))
        shell(meanwhile)
        c.program = program
        c.start(*machines)
        c.ready(30, must=False)

    def sizes():
        return [len(c.config(c.etc(machine))["nodes"]) for machine in range(7)]

    restart(BINARY, range(5), f"cd {c.data} && tar -cf ../backup.tar n?")
    c.must("cluster", "drain", "n4")
    c.must("cluster", "drain", "n4", "--undo")
    restart(LAST_RELEASE, range(5), f"cd {c.data} && rm -rf n? etcd-* && tar -xf ../backup.tar")
    if not control:
        c.stop(4, kill=True)
    c.must("cluster", "drain", "n4")
    for machine in 5, 6:
        c.must("cluster", "add", c.host(machine))
        c.install(machine)
        c.start(machine)
        c.ready()
    restart(BINARY, [0, 1, 2, 3, 5, 6] + [4] * control)
    if sync:
        c.must("cluster", "sync")
    names = [f"t{number}" for number in range(4)]
    for name in names:
        c.put(name, url_lines(name, 20_000), "--mirror", "before-commit", "--part-size", "32K")

    c.start(4)
    wait(lambda: set(sizes()) == {5}, 15)
    c.attempt("cluster", "sync", show=True)
    restart(BINARY, range(7))
    c.attempt("ls", timeout=5, show=True)
    statuses = [c.attempt("cat", name, timeout=3)[0] for name in names]
    return set(sizes()) != {7}, (
        f"nodes in each host's file: {sizes()}, and in the operator's {len(c.config()['nodes'])}; "
        f"n5 and n6 run: {c.running(5), c.running(6)}; cat exits {statuses}"
    )
