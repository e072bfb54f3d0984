"""A cluster is upgraded, changed once, and taken back to 0.6.0 by restoring the backup from before, with the
current cluster file, as docs/backup.md says. Under 0.6.0 a node is retired. After the second upgrade, a
client runs `cluster sync` in its copy, as the changelog says. In the control, that copy is from before the
first upgrade.

"Without an edit, `sync` changes nothing in the cluster"."""

from cluster_fixture import BINARY

from cases.rig.basics import need, shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines
from cases.runner import OLD_RELEASE

LAST_RELEASE = OLD_RELEASE.with_name("0.6.0")


def show(control):
    need(LAST_RELEASE.exists(), "the program of 0.6.0")
    c = HostCluster(5, program=LAST_RELEASE)
    c.put("index", url_lines("a", 2000), "--mirror", "before-commit")
    client = c.client("client")

    def restart(program, meanwhile="true"):
        c.stop(*range(5))
        shell(meanwhile)
        c.program = program
        c.start(*range(5))
        c.ready()

    restart(BINARY, f"cd {c.data} && tar -cf ../backup.tar n?")
    c.must("cluster", "drain", "n4")
    c.must("cluster", "drain", "n4", "--undo")
    if not control:
        c.must("cluster", "sync", at=client)
    restart(LAST_RELEASE, f"cd {c.data} && rm -rf n? etcd-* && tar -xf ../backup.tar")
    c.must("cluster", "drain", "n4", "--retire")
    restart(BINARY)
    c.must("cluster", "sync")
    status = c.attempt("cluster", "sync", at=client, show=True)[0]
    restart(BINARY)
    c.attempt("cluster", "sync", show=True)
    retired = [c.config(folder)["nodes"][4]["retired"] for folder in [c.admin, *map(c.etc, range(5))]]
    return not all(retired), f"the client's sync exits {status}; n4 is retired in the files: {retired}"
