"""The file server of one output root hangs for all five machines, in the middle of an export. An export to
S3, which is sound, must still succeed. In the control, the file server answers."""

from pathlib import Path

from cases.rig.basics import ROOT, until
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    _, proxy = start_s3()
    (shared := Path(ROOT, "shared")).mkdir()
    mount = Mount(shared, Path(ROOT, "view"))
    c = LocalCluster(5, memory="256M", outputs=[shared, "s3://crawl/out"], env=s3_env(proxy, True))
    for node in range(5):
        c.restart_gently(f"n{node}", [(mount.place, shared)])
    c.must("submit", "t", stdin=url_text("a", 10_000))
    c.must("export", "t", "s3://crawl/out/first")
    c.spawn_for_text("export", "t", shared / "e", "--shared", "--parts", "2000")
    until(lambda: len(list(shared.glob(".e*/*/files/*"))) > 50, "the export to the folder")
    if not control:
        mount.hang()
        until(lambda: all(node["mount_hangs"] for node in c.status()["nodes"]), "the hang to be noticed")
    tries = [c.attempt("export", "t", f"s3://crawl/out/e{number}", timeout=30) for number in range(3)]
    mount.resume()
    failures = [f"exit {status}: {said[-300:]}" for status, _, said in tries if status != 0]
    return bool(failures), f"{len(failures)} of 3 exports to S3 failed {failures[:1]}"
