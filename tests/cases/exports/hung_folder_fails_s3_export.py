"""The file server of one output root hangs for all five machines, as exports to it begin. An export to S3,
which is sound, must still succeed. In the control, the file server answers."""

import time
from pathlib import Path

from cases.rig.basics import ROOT, until
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    _, proxy = start_s3()
    (shared := Path(ROOT, "shared")).mkdir()
    first, others = (Mount(shared, Path(ROOT, name)) for name in ("first", "others"))
    c = LocalCluster(5, "1G", 4, outputs=[shared, "s3://crawl/out"], env=s3_env(proxy, True))
    for node in range(5):
        c.restart_gently(f"n{node}", [((others if node else first).place, shared)])
    c.must("submit", "t", stdin=url_text("a", 1000))
    c.must("export", "t", "s3://crawl/out/first")
    # In two steps, only so that all notice it in 20 s, and not one after the other.
    for mount in (others, first):
        if not control:
            mount.hang()
        c.spawn_for_text("export", "t", shared / mount.place.name, "--shared")
        time.sleep(2)
    if not control:
        until(lambda: all(node["mount_hangs"] for node in c.status()["nodes"]), "the hang to be noticed")
    tries = [c.attempt("export", "t", f"s3://crawl/out/e{number}", timeout=15) for number in range(3)]
    for mount in (others, first):
        mount.resume()
    failures = [f"exit {status}: {said[-300:]}" for status, _, said in tries if status != 0]
    return bool(failures), f"{len(failures)} of 3 exports to S3 failed {failures[:1]}"
