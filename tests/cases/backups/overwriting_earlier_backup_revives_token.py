"""As `restore-in-place-revives-revoked-token`, but release 0.8.0 ran when the backup was made, and the
restore overwrites the files where they are, as `cp -a` and `rsync --inplace --delete` do. In the control this
release ran. With `deletes`, the note that the backup lacks is deleted, as by that `rsync`."""

from cluster_fixture import BINARY

from cases.rig.basics import need, shell
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE

ALL = range(3)


def show(control, deletes=False):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0, in build/releases")
    c = HostCluster(len(ALL), start=False, program=BINARY if control else old)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()

    def restart(between):
        c.stop(*ALL)
        shell(between)
        c.program = BINARY
        c.start(*ALL)
        c.ready()

    token = c.must("token", "create", "--allow", "read", "--name", "leaked").decode().strip()
    restart(f"mkdir backup && cp -a {c.data}/n? backup")
    c.must("token", "revoke", "leaked")
    notes = f"{c.data}/n?/agreed/identity" if deletes else ""
    restart(f"cp -a backup/. {c.data} && rm -r {c.data}/etcd-* {notes}")
    statuses = c.http_statuses(token)
    return 200 in statuses.values(), f"the revoked token gets {statuses}"
