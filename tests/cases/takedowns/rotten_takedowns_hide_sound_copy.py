"""A key is taken down after a backup of the whole cluster, which is then restored. The last host's copy of
the takedowns rots after its keeper has opened it, while the other two hosts are slow to open their sound
ones. The key must stay hidden. In the control that copy rots before the nodes start."""

import contextlib
import fcntl
import glob
import os
import signal
import time
from pathlib import Path

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster


def has_takedown(path):
    return os.path.exists(path) and b"takedown/" in Path(path).read_bytes()


def rot(path):
    with open(path, "r+b") as file:
        file.seek(file.read().rindex(b"takedown/"))
        file.write(b"T")


def is_open(path):
    for link in glob.glob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(link) == path:
                return True
    return False


def delay_opening(path):
    """Until the result is closed."""
    assert wait(lambda: not is_open(path), 30)
    file = open(path, "rb")
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    return file


def show(control):
    signal.signal(signal.SIGIO, signal.SIG_IGN)  # which tells of a wait for a lease
    c = HostCluster(3)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    c.stop(0, 1, 2, kill=True)
    shell(f"tar -SPcf backup.tar --exclude 'etcd-m*' {c.data}/n?")
    c.start(0, 1, 2)
    c.ready()
    c.must("takedown", "add", "t", "--prefix", "a")
    copies = [os.path.realpath(f"{c.etc(node)}/cluster.json.takedowns-{node}") for node in range(3)]
    assert wait(lambda: all(map(has_takedown, copies)), 60)
    c.stop(0, 1, 2, kill=True)
    shell(f"rm -rf {c.data}/n? {c.data}/etcd-* && tar -Pxf backup.tar")

    if control:
        rot(copies[2])
    with delay_opening(copies[0]), delay_opening(copies[1]):
        c.start(0, 1, 2)
        wait(lambda: is_open(copies[2]), 30)
        time.sleep(0.2)
        if not control:
            rot(copies[2])
    c.ready()
    keys = c.must("cat", "t")
    return keys != b"b\n", f"cat gives {keys}"
