"""A whole cluster of 0.8.0 is backed up and upgraded, and a key is taken down. It is then restored by the
manual, with "the release that it was backed up with", but nobody adds that takedown again.
In the control today's program runs the restored cluster."""

from cases.rig.basics import need, shell
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE
from cluster_fixture import BINARY

ALL = range(3)


def show(control):
    earlier = OLD_RELEASE.with_name("0.8.0")
    need(earlier.exists(), "the program of 0.8.0, in build/releases")
    c = HostCluster(len(ALL), program=earlier)

    def while_stopped(command, program):
        c.stop(*ALL)
        shell(command)
        c.program = program
        c.start(*ALL)
        c.ready()

    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    while_stopped(f"tar -SPcf backup.tar {c.data}/n?", BINARY)
    c.must("takedown", "add", "t", "--prefix", "a")
    while_stopped(f"rm -rf {c.data}/* && tar -Pxf backup.tar", BINARY if control else earlier)
    keys = c.must("cat", "t")
    return keys != b"b\n", f"cat gives {keys}"
