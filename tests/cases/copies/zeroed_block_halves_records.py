"""One of five keepers catches up on a catalogue of over 256 KiB. While its node is restarted, one block near
the end of its `records` turns to zeros. All nodes then say that they are well, and a job commits. Later
etcd's folders are lost. Four keepers have sound records, so the table must still be there. In the control the
block stays as it is.

In the variant `cut` the file loses its end. In `reads` etcd stays, and the table is read as the leader dies.
"""

import glob
import os
import struct
import time
from pathlib import Path

from cases.rig.basics import need_luck, shell, wait
from cases.rig.hosts import HostCluster

TABLE = "crawl-index-of-january"


def last_frame_bytes(path):
    data, at, size = Path(path).read_bytes(), 16, 0
    while at < len(data):
        (size,) = struct.unpack_from("<I", data, at)
        at += 16 + size
    return size


def damage(path, cut):
    block = (os.path.getsize(path) // 4096 - 2) * 4096
    with open(path, "r+b") as file:
        file.seek(block)
        file.truncate() if cut else file.write(bytes(4096))


def show(control, cut=False, reads=False):
    c = HostCluster(5)
    c.must("submit", TABLE, "--mirror", "before-commit", stdin=b"a\nb\n")
    filler = b"".join(os.urandom(50).hex().encode() + b"\n" for _ in range(8000))
    c.must("takedown", "add", TABLE, "--keys", "-", stdin=b"a\n" + filler)
    c.stop(0)
    c.ready()
    shell(f"rm -rf {c.data}/n0")
    c.start(0)
    c.ready()
    wait(lambda: c.is_safe(TABLE), 30)
    time.sleep(2)
    c.stop(0)
    (records,) = glob.glob(f"{c.data}/n0/*/records")
    need_luck(last_frame_bytes(records) > 16384, "a catch-up that no write has followed")
    if not control:
        damage(records, cut)
    c.start(0)
    c.ready()
    c.must("submit", "later", "--mirror", "before-commit", stdin=b"c\n")
    if reads:
        c.stop(c.leader_number(), kill=True)
        seen = {c.attempt("cat", TABLE) for _ in range(20)}
        return any(keys != b"b\n" for _, keys, _ in seen), f"cat gives {seen}"
    jobs = glob.glob(f"{c.data}/n*/data/*/segment-*")
    c.stop(*range(5))
    shell(f"rm -rf {c.data}/etcd-*")
    c.start(*range(5))
    c.ready()
    status, keys, said = c.attempt("cat", TABLE)
    wait(lambda: keys == b"b\n" or not all(map(os.path.exists, jobs)), 40)
    time.sleep(1)
    left = f"{sum(map(os.path.exists, jobs))} of {len(jobs)} stored files are left"
    return keys != b"b\n", f"cat exits {status} with {keys} {said}; tables: {c.tables()}; {left}"
