"""Each node has a store of its own, on a FUSE mount of its own, which numbers its inodes from the start. One
program writes a shard of equal size to each, within one tick of the clock. In the control, it waits between
them.

Files with other paths and other bytes are not one file, so the `--local` job must commit all keys."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount, write_alike_on_fresh_disks
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    texts = {Path(ROOT, "disks", name, "shard"): url_text(name, 100) for name in ("n0", "n1", "n2")}
    write_alike_on_fresh_disks(texts, apart=control)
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
