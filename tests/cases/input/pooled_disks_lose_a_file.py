"""Two fresh disks are shown as one folder through FUSE, which passes their inode numbers on. One program
writes a shard of equal size to each, within one tick of the clock. In the control, it waits between them."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount, write_alike_on_fresh_disks
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    texts = {Path(ROOT, "disks", name, "shard"): url_text(name, 100) for name in "ab"}
    write_alike_on_fresh_disks(texts, apart=control)
    pool = Mount(ROOT + "/disks", ROOT + "/pool").place
    c = LocalCluster(4, memory="256M", inputs=[pool])
    c.must("submit", "t", "--shared", f"{pool}/*/shard")
    got = c.must("cat", "t")
    return got != sorted_text(b"".join(texts.values())), f"committed {len(got.splitlines())} of 200 keys"
