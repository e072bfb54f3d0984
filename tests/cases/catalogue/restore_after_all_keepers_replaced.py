"""A cluster of three is backed up as docs/backup.md says, and then moves to three new hosts with `cluster
add`, `drain --retire` and `replace`. The old hosts still run. All six nodes are then restored as that page
says: the old ones from the backup, the new ones empty. In the control, one old host stays a keeper.

A restore gives the backup's tables, and "the newest surviving state is used"."""

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(3)
    keys = url_lines("a", 2000)
    c.put("index", keys, "--mirror", "before-commit")
    c.stop(0, 1, 2)
    shell(f"tar -C {c.data} -cf backup.tar n0 n1 n2")
    c.start(0, 1, 2)
    c.ready()
    for machine in 3, 4, 5:
        c.must("cluster", "add", c.host(machine))
        c.start(machine)
        c.ready()
    for name in ["n0", "n1"] if control else ["n0", "n1", "n2"]:
        c.must("cluster", "drain", name, "--retire")
        c.must("cluster", "replace", name)

    c.stop(*range(6))
    shell(f"rm -rf {c.data}/* && tar -C {c.data} -xf backup.tar")
    c.start(*range(6))
    c.ready(45, must=False)
    c.attempt("cluster", "status", show=True)
    status, out, said = c.attempt("cat", "index")
    return out != sorted_lines(keys), f"cat exits {status}: {said[-500:]}"
