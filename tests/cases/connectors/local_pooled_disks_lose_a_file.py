"""Fresh disks, one for each node, are shown as one folder through FUSE, which passes their inode numbers on.
One program writes a shard of equal size to each, within one tick of the clock. Each node reads its own with
`--local`. In the control, the program waits between them.

The table must hold every node's keys: files with other paths and other bytes are not one file."""

import os
import time
from pathlib import Path

from cases.rig.basics import ROOT, need, shell, wait
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control, load=False):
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
    pool = Mount(ROOT + "/disks", ROOT + "/pool").place
    c = LocalCluster(3, memory="256M", inputs=[pool])
    if load:
        c.must("load", "d", "--local", f"{pool}/{{node}}/shard")
    source = ("--dataset", "d") if load else ("--local", f"{pool}/{{node}}/shard")
    status, _, said = c.attempt("submit", "t", *source)
    if status != 0:
        return True, "refused: " + said[-300:]
    got = c.must("cat", "t")
    return got != sorted_text(b"".join(texts.values())), f"committed {len(got.splitlines())} of 300 keys"
