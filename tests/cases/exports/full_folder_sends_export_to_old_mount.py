"""n0 and n1 of five still mount an old file server at the shared folder's path. The real one, which the
other three see, is full. The export must fail, or be whole in the real folder. In the control, it has room,
and the operator has named it. Variants: `stalled`, where it stalls for 70 s instead; `named`."""

import threading
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control, stalled=False, named=False):
    shared, old, real = Path(ROOT, "shared"), Path(ROOT, "old"), Path(ROOT, "real")
    shell(f"mkdir {shared} {old} {real} && mount -t tmpfs -o size=4m,nr_inodes=200 real {real}")
    mount = Mount(real, Path(ROOT, "view"))
    c = LocalCluster(5, memory="256M", outputs=[shared])
    for node in range(5):
        c.restart_gently(f"n{node}", [(old if node < 2 else mount.place, shared)])
    c.must("submit", "t", stdin=(text := url_text("a", 1000)))
    if control or named:
        c.must("output-root", "set", shared, "--node", "n2")
    if control:
        pass
    elif stalled:
        mount.hang()
        threading.Timer(70, mount.resume).start()
    else:
        shell(f"cat /dev/zero > {real}/filler; seq -f {real}/%g 200 | xargs touch", check=False)
    status, _, said = c.attempt("export", "t", shared / "e", "--shared")
    is_there = b"".join(p.read_bytes() for p in sorted(real.glob("e/part-*"))) == sorted_text(text)
    seen = f"exit {status}: {said[-200:]}; in the real folder: {is_there}; in the old: {(old / 'e').exists()}"
    return not is_there and (control or status == 0), seen
