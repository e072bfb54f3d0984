"""Each node has a store of its own, on a FUSE mount of its own, which numbers its inodes from the start. One
program writes a shard of equal size to each, within one tick of the clock. In the control, it waits between
them.

Files with other paths and other bytes are not one file, so the `--local` job must commit all keys."""

import os
import time
from pathlib import Path

from cases.rig.basics import ROOT, need, shell, wait
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    texts = {Path(ROOT, "disks", name, "shard"): url_text(name, 100) for name in ("n0", "n1", "n2")}
    for shard in texts:
        shell(f"mkdir -p {shard.parent} && mount -t tmpfs -o size=4m disk {shard.parent}")

    def write_alike():
        for shard, text in texts.items():
            # A file that has been looked at, even by Python's `open`, may get finer times.
            shard.unlink(missing_ok=True)
            os.write(descriptor := os.open(shard, os.O_CREAT | os.O_WRONLY), text)
            os.close(descriptor)
            if control:
                time.sleep(0.05)
        return control or len({(s.st_ino, s.st_mtime_ns, s.st_ctime_ns) for s in map(Path.stat, texts)}) == 1

    need(wait(write_alike, 10, 0.02), "a kernel that gives such files the same inode number and times")
    pool = Path(ROOT, "pool")
    pool.mkdir()
    for name in ("n0", "n1", "n2"):
        Mount(f"{ROOT}/disks/{name}", pool / name)
    c = LocalCluster(3, memory="256M", inputs=[pool])
    status, _, said = c.attempt("submit", "t", "--local", f"{pool}/{{node}}/shard")
    if status != 0:
        return True, "refused: " + said.splitlines()[-1]
    got = c.must("cat", "t")
    return got != sorted_text(b"".join(texts.values())), f"committed {len(got.splitlines())} of 300 keys"
