"""The hosts' cluster folders are read-only. The whole cluster is restored by the manual's steps: the current
cluster folder, which is later than the backup, is copied to the hosts, and `cluster recover` gives up a
keeper that is gone. The manual says that a change from such a folder brings back the tokens that it lists,
and otherwise `cluster sync`. In the control `sync` comes before `recover`."""

import time

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4, start=False)

    def install_and_start(*machines):
        for machine in machines:
            folder = c.etc(machine)
            shell(f"umount {folder}", check=False)
            c.install(machine)
            shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
        c.start(*machines)

    install_and_start(0, 1, 2, 3)
    c.ready()
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\n")
    c.stop(0, 1, 2, 3)
    shell(f"tar -C {c.data} -cf nodes.tar n0 n1 n2")
    c.start(0, 1, 2, 3)
    c.ready()
    reader = c.must("token", "create", "--allow", "read", "--name", "portal").decode().strip()
    c.stop(0, 1, 2, 3)
    shell(f"rm -rf {c.data}/* && tar -C {c.data} -xf nodes.tar")
    install_and_start(0, 1, 2)
    time.sleep(5)
    if control:
        c.attempt("cluster", "sync", show=True)
    c.must("cluster", "recover", "--without", "n3", "--accept-loss", show=True)
    c.must("cluster", "sync", show=True)
    is_back = wait(lambda: set(c.http_statuses(reader).values()) == {200}, 10)
    return not is_back, f"a token gets {c.http_statuses(reader)}; `token list`: {c.must('token', 'list')}"
