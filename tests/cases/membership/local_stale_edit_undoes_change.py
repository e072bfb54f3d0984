"""In a one-machine cluster, an editor saves a cluster file that it opened before the last change."""

import json

from cases.rig.basics import ROOT
from cases.rig.inputs import local_files, sorted_lines
from cases.rig.local import LocalCluster


def show(control):
    keys, pattern = local_files()
    c = LocalCluster(4, memory="64M", threads=1, inputs=[ROOT])
    path = c.folder / "cluster.json"
    c.must("cluster", "drain", "n3", "--retire")
    c.must("cluster", "sync")
    opened = json.loads(path.read_text())
    c.must("cluster", "drain", "n3", "--undo")
    if control:
        opened = json.loads(path.read_text())
    opened["memory_bytes"] *= 2
    path.write_text(json.dumps(opened, indent=2))
    c.attempt("cluster", "sync", show=True)
    c.must("cluster", "down")
    c.up()
    c.must("submit", "index", "--local", pattern)
    got = c.must("cat", "index")
    is_kept = path.with_name("cluster.json.rejected").exists()
    return (
        got != sorted_lines(keys) or is_kept == control,
        f"the night has {len(got.splitlines())} of {len(keys)} keys; .rejected exists: {is_kept}",
    )
