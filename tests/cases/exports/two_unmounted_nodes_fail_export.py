"""n0 and n1 of five have not mounted the shared folder, and may not write to its mount point. In the
control only n0."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    shared, bare = folder / "shared", folder / "mount-point"
    shell(f"mkdir -p {shared}/out {bare} && mount -t tmpfs -o ro,size=1m bare {bare}")
    cluster = LocalCluster(5, memory="256M", outputs=[shared / "out"])
    for name in ["n0"] if control else ["n0", "n1"]:
        cluster.restart_gently(name, [(bare, shared)])
    cluster.must("submit", "t", stdin=(text := url_text("a", 1000)))
    failures = []
    for number in range(12):
        status, _, said = cluster.attempt(
            "export", "t", target := shared / "out" / f"e{number}", "--shared", "--parts", 1
        )
        if status != 0 or b"".join(p.read_bytes() for p in target.glob("part-*")) != sorted_text(text):
            failures.append(said[-200:])
    return bool(failures), f"{len(failures)} of 12 exports failed {failures[:1]}"
