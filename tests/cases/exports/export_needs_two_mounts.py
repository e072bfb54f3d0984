"""Only two machines of six mount the shared folder. The others see their own disks, then may not write to the
mount point, then cannot look into it, and then their mounts hang. A first export may fail clearly, since
the two look like machines with an old mount. Once the operator has named their folder, they must do each
export. In the control, all mount it."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.exports import asks_for_root, exported_text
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
        if kind == "own":
            status, _, said = cluster.attempt("export", "t", shared / "first", "--shared", timeout=80)
            if exported_text(shared / "first") != sorted_text(text) and not asks_for_root(status, said):
                return True, f"the first export is not there, and exits {status}: {said}"
            cluster.must("output-root", "set", shared, "--node", "n0")
        if kind == "hung":
            mount.hang()
        status, _, said = cluster.attempt("export", "t", target := shared / kind, "--shared", timeout=80)
        mount.resume()
        print(kind, status, said)
        if status != 0 or b"".join(p.read_bytes() for p in target.glob("part-*")) != sorted_text(text):
            failures.append(f"{kind}: exit {status}: {said[-200:]}")
    return bool(failures), f"{len(failures)} of 4 exports failed {failures}"
