"""Only two machines of six mount the shared folder. The others see their own disks, then may not write to the
mount point, then cannot look into it, and then their mounts hang. The two must do each export. In the
control, all mount it."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared, bare, others = Path(ROOT) / "shared", Path(ROOT) / "bare", ["n2", "n3", "n4", "n5"]
    shell(f"mkdir {shared} {bare} {' '.join(others)} && mount -t tmpfs -o ro,size=1m bare {bare}")
    shell("mkdir loop && ln -s barred loop/barred")  # stops root too
    mount = Mount(shared, Path(ROOT) / "view")
    cluster = LocalCluster(6, memory="256M", outputs=[shared])
    cluster.must("submit", "t", stdin=(text := url_text("a", 1000)))
    failures = []
    views = {"own": None, "read-only": bare, "barred": Path("loop").absolute(), "hung": mount.place}
    for kind, view in views.items():
        for name in [] if control else others:
            cluster.restart_gently(name, [(view or Path(name).absolute(), shared)])
        if kind == "hung":
            mount.hang()
        status, _, said = cluster.attempt("export", "t", target := shared / kind, "--shared", timeout=80)
        mount.resume()
        print(kind, status, said)
        if status != 0 or b"".join(p.read_bytes() for p in target.glob("part-*")) != sorted_text(text):
            failures.append(f"{kind}: exit {status}: {said[-200:]}")
    return bool(failures), f"{len(failures)} of 4 exports failed {failures}"
