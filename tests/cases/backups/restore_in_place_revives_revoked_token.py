"""The hosts' cluster folders are read-only. A token is revoked after a backup of the whole cluster. Each
node's folder is then restored in place, as `rsync -aH --delete` does: files are replaced, and folders stay.
The manual says that such nodes log `tokens_in_doubt` and refuse all created tokens. In the control the
folders are deleted first.

With `rsync`, that program does the restore."""

from cases.rig.basics import need_program, shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control, rsync=False):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")

    def while_stopped(command):
        c.stop(*ALL)
        shell(command)
        c.start(*ALL)
        c.ready()

    while_stopped("true")
    c.must("submit", "t", stdin=b"a\n")
    token = c.must("token", "create", "--allow", "write", "--name", "stolen").decode().strip()
    while_stopped(f"mkdir backup && cp -a {c.data}/n? backup")
    c.must("token", "revoke", "stolen")
    assert set(c.http_statuses(token).values()) == {401}

    restore = f"find {c.data} ! -type d -delete && cp -a backup/. {c.data}"
    if rsync:
        need_program("rsync")
        restore = f"rsync -aH --delete backup/ {c.data}/"
    while_stopped(f"rm -rf {c.data}/etcd-* {c.data + '/n?' if control else ''} && {restore}")
    c.must("verify", "t")
    refused = wait(lambda: 200 not in c.http_statuses(token).values(), 25)
    warns = any("tokens_in_doubt" in c.log(machine) for machine in ALL)
    return not refused, f"the revoked token gets {c.http_statuses(token)}; a log warns: {warns}"
