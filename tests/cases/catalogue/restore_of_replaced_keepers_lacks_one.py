"""The nodes of a cluster of three are stopped one after another, and backed up. The cluster then moves to
three new hosts with `cluster add`, `drain --retire` and `replace`. All six are restored as docs/backup.md
says, but the backup of n0 is missing. In the control the missing one is that of n2, which stopped first.

"If one node's backup is missing, start it with an empty folder, and the others repair it"."""

from cases.rig.basics import shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(3)
    keys = url_lines("a", 2000)
    c.put("index", keys, "--mirror", "before-commit")
    c.stop(2)
    until(lambda: "needs all of n0, n1" in c.log(0) + c.log(1), "the leader to notice")
    c.stop(0, 1)
    shell(f"tar -C {c.data} -cf backup.tar n1 {'n0' if control else 'n2'}")
    c.start(0, 1, 2)
    c.ready()
    for machine in 3, 4, 5:
        c.must("cluster", "add", c.host(machine))
        c.start(machine)
        c.ready()
    for name in "n0", "n1", "n2":
        c.must("cluster", "drain", name, "--retire")
        c.must("cluster", "replace", name)

    c.stop(*range(6))
    shell(f"rm -rf {c.data}/* && tar -C {c.data} -xf backup.tar")
    c.start(*range(6))
    c.ready(20, must=False)
    status, out, said = c.attempt("cat", "index")
    return out != sorted_lines(keys), f"cat exits {status}: {said[-450:]}"
