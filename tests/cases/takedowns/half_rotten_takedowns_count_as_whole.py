"""A long list of keys is taken down after a backup of the whole cluster, and one keeper then catches up from
an empty disk. The end of its host's copy of the takedowns rots, and the cluster is restored. The other two
copies are sound, so the keys must stay hidden. In the control nothing rots."""

import os

from cases.takedowns.rotten_takedowns_hide_sound_copy import rot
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
        rot(copy)
    c.start(0, 1, 2)
    c.ready()
    keys = c.must("cat", "t")
    return keys != b"b\n", f"cat gives {keys}"
