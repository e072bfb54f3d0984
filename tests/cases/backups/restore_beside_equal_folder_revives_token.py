"""The hosts' cluster folders are read-only, and were last installed after a token was created. That token is
revoked after a backup of the whole cluster, which is then restored. The manual says that such hosts then end
all created tokens. In the control their folders are from before the token.

With `upgraded` they are from before it too, but release 0.8.0 ran when the backup was made."""

from cases.rig.basics import need, shell, wait
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE

ALL = range(3)


def show(control, upgraded=False):
    c = HostCluster(len(ALL), start=False)
    current = c.program
    if upgraded and not control:
        c.program = OLD_RELEASE.with_name("0.8.0")
        need(c.program.exists(), "the program of 0.8.0, in build/releases")

    def while_stopped(command, installs=False):
        c.stop(*ALL)
        shell(command)
        for machine in ALL if installs else []:
            folder = c.etc(machine)
            shell(f"umount {folder}", check=False)
            c.install(machine)
            shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
        c.start(*ALL)
        c.ready()

    while_stopped("true", installs=True)
    c.must("submit", "t", stdin=b"a\n")
    token = c.must("token", "create", "--allow", "write", "--name", "stolen").decode().strip()
    c.stop(*ALL)
    c.program = current
    while_stopped(f"tar -C {c.data} -cf nodes.tar n0 n1 n2", installs=not control and not upgraded)
    c.must("token", "revoke", "stolen")
    assert set(c.http_statuses(token).values()) == {401}

    while_stopped(f"rm -rf {c.data}/n? {c.data}/etcd-* && tar -C {c.data} -xf nodes.tar")
    c.must("verify", "t")
    refused = wait(lambda: 200 not in c.http_statuses(token).values(), 25)
    warns = any("tokens_in_doubt" in c.log(machine) for machine in ALL)
    return not refused, f"the revoked token gets {c.http_statuses(token)}; a log warns: {warns}"
