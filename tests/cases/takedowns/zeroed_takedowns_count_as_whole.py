"""As `half-rotten-takedowns-count-as-whole`, but one block near the end of that host's copy of the takedowns
turns to zeros. The other two copies are sound, so the keys must stay hidden after the restore. In the control
nothing is damaged."""

import os

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    c.stop(0, 1, 2, kill=True)
    shell(f"tar -SPcf backup.tar --exclude 'etcd-m*' {c.data}/n?")
    c.start(0, 1, 2)
    c.ready()
    filler = b"".join(os.urandom(50).hex().encode() + b"\n" for _ in range(8000))
    c.must("takedown", "add", "t", "--keys", "-", stdin=b"a\n" + filler)
    c.must("submit", "later", stdin=b"c\n")
    last = max({0, 1, 2} - {c.leader_number()})
    copy = f"{c.etc(last)}/cluster.json.takedowns-{last}"
    c.stop(last, kill=True)
    shell(f"rm -rf {c.data}/n{last} {copy}")
    c.start(last)
    assert wait(lambda: os.path.exists(copy), 90)
    c.stop(0, 1, 2, kill=True)
    shell(f"rm -rf {c.data}/n? {c.data}/etcd-* && tar -Pxf backup.tar")

    if not control:
        with open(copy, "r+b") as file:
            file.seek((os.path.getsize(copy) // 4096 - 2) * 4096)
            file.write(bytes(4096))
    c.start(0, 1, 2)
    c.ready()
    keys = c.must("cat", "t")
    return keys != b"b\n", f"cat gives {keys}"
