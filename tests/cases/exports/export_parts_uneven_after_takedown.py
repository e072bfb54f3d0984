"""`--parts 4` while a takedown hides a quarter of the table. In the control a job has dropped those keys."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    cluster = LocalCluster(4, memory="256M")
    text = b"".join(b"org,%c)/%06d 2027 {}\n" % (host, n) for host in b"abcd" for n in range(20_000))
    cluster.must("submit", "t", stdin=text)
    cluster.must("takedown", "add", "t", "--prefix", "org,b)/")
    if control:
        cluster.must("submit", "t", stdin=text)
    cluster.must("export", "t", folder / "text", "--parts", 4)
    cluster.must("export", "t", folder / "zipnum", "--parts", 4, "--format", "zipnum")
    sizes = [path.stat().st_size for path in sorted((folder / "text").glob("part-*"))]
    empty = [path.name for path in (folder / "zipnum").glob("*.gz") if path.stat().st_size == 0]
    return max(sizes) - min(sizes) > max(sizes) / 5, f"sizes {sizes}; ZipNum shards of no bytes: {empty}"
