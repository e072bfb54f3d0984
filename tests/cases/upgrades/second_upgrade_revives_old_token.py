"""A cluster is upgraded, changed once, and taken back to 0.6.0 by restoring the backup from before, with the
current cluster file, as docs/backup.md says. Under 0.6.0 the secrets are rotated. n4 fails before `--finish`,
so it is drained, as that command advises. After the second upgrade, n4 is mended and starts. In the control,
n4 is up for `--finish`.

`--finish` "ends the old ones", and a node that was down fetches changes when it starts."""

from cluster_fixture import BINARY

from cases.rig.basics import need, say, shell, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines
from cases.runner import OLD_RELEASE

LAST_RELEASE = OLD_RELEASE.with_name("0.6.0")


def show(control):
    need(LAST_RELEASE.exists(), "the program of 0.6.0")
    c = HostCluster(5, program=LAST_RELEASE)
    c.put("index", url_lines("a", 2000), "--mirror", "before-commit")
    stolen = c.token

    def restart(program, meanwhile="true", nodes=5):
        c.stop(*range(5))
        shell(meanwhile)
        c.program = program
        c.start(*range(nodes))
        c.ready()

    restart(BINARY, f"cd {c.data} && tar -cf ../backup.tar n?")
    c.must("cluster", "drain", "n4")
    c.must("cluster", "drain", "n4", "--undo")
    restart(LAST_RELEASE, f"cd {c.data} && rm -rf n? etcd-* && tar -xf ../backup.tar")
    c.must("cluster", "rotate")
    if not control:
        c.stop(4, kill=True)
    c.must("cluster", "drain", "n4")
    c.must("cluster", "rotate", "--finish")
    restart(BINARY, nodes=5 if control else 4)
    assert set(c.http_statuses(stolen).values()) == {401}

    c.start(4)
    wait(lambda: c.http_statuses(stolen)["n0"] == 200, 15)
    answers = c.http_statuses(stolen)
    files = [c.config(c.etc(machine)) for machine in range(5)]
    say("revisions, and n4 drained:", [(one["revision"], one["nodes"][4]["drained"]) for one in files])
    c.attempt("cluster", "sync", show=True)
    later = c.http_statuses(stolen)
    return 200 in later.values(), f"the ended token gets {answers}, and after `cluster sync` {later}"
