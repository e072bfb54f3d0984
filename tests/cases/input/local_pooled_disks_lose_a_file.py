"""Fresh disks, one for each node, are shown as one folder through FUSE, which passes their inode numbers on.
One program writes a shard of equal size to each, within one tick of the clock. Each node reads its own with
`--local`. In the control, the program waits between them.

The table must hold every node's keys: files with other paths and other bytes are not one file."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount, write_alike_on_fresh_disks
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control, load=False):
    texts = {Path(ROOT, "disks", name, "shard"): url_text(name, 100) for name in ("n0", "n1", "n2")}
    write_alike_on_fresh_disks(texts, apart=control)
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
