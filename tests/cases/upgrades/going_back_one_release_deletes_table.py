"""A cluster is upgraded from 0.7.0, and its table takes three merges of one line. The operator then tries the
old program again for under a minute, and returns to the new one. The old one may refuse to start, but the
table must be whole afterwards. In the control that start uses the new program."""

import time
from pathlib import Path

from cluster_fixture import BINARY, PIN_SECONDS

from cases.upgrades._last_release import last_release
from cases.rig.basics import wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file

ALL = range(6)


def show(control):
    c = HostCluster(len(ALL), program=last_release())

    def restart(program):
        c.stop(*ALL)
        c.program = program
        c.start(*ALL)

    def count_files():
        return len(list(Path(c.data).glob("n*/data/*/segment-*")))

    c.must("submit", "t", url_file("night", "20M"), "--mirror", "before-commit")
    restart(BINARY)
    c.ready()
    holders = c.holders("t")
    part = holders.index(max(holders, key=min))  # so most of etcd's hosts get no new file
    key = c.must("cat", "t", "--part", part).splitlines()[0]
    for number in range(3):
        c.must("merge", "t", stdin=key + b"/%d\n" % number)
    wanted, files = c.digest("t"), count_files()

    restart(BINARY if control else last_release())
    wait(lambda: count_files() < files / 2 or not any(map(c.running, ALL)), PIN_SECONDS + 20)
    running = sum(map(c.running, ALL))
    restart(BINARY)
    c.ready()
    time.sleep(3)
    got = c.digest("t")
    return got != wanted, f"{running} nodes ran; {files} segment files became {count_files()}; cat: {got}"
