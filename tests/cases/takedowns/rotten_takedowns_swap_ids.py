"""Twelve takedowns follow a backup of the whole cluster, and one keeper then catches up from an empty disk.
The end of its host's copy of them rots, and the cluster is restored. The other two copies are sound. The
operator then lifts the last one by the id that it was given, which must show its key and no other. In the
control nothing rots."""

import os

from cases.takedowns.rotten_takedowns_hide_sound_copy import rot
from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    keys = [b"key-%02d\n" % number for number in range(1, 13)]
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"".join(keys))
    c.stop(0, 1, 2, kill=True)
    shell(f"tar -SPcf backup.tar --exclude 'etcd-m*' {c.data}/n?")
    c.start(0, 1, 2)
    c.ready()
    ids = []
    for key in keys:
        filler = b"".join(os.urandom(50).hex().encode() + b"\n" for _ in range(1000))
        ids.append(int(c.must("takedown", "add", "t", "--keys", "-", stdin=key + filler)))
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
    wrong = []
    for number, key in zip(ids, keys):
        before = set(c.keys("t"))
        status = c.attempt("takedown", "lift", "t", number)[0]
        if (shown := set(c.keys("t")) - before) != {key.strip()}:
            wrong.append(f"lift {number} exits {status} and shows {shown or 'nothing'}")
    return bool(wrong), "; ".join(wrong) or "each id lifts its own key"
