"""A file server keeps a file on tmpfs. A program there rewrites it through a mapping, which sets no time,
while a node reads it through a mount. The job must commit one state, or fail. The control rewrites it
before the job."""

import mmap
import time

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import write
from cases.rig.local import LocalCluster
from cases.rig.watch import IN_ACCESS, Watch

LINES = 500_000


def show(control):
    shell("mkdir server && mount -t tmpfs -o size=16m server server")
    with open(write("server/keys", [b"old\n" * LINES]), "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[:] = (b"new\n" if control else b"old\n") * LINES
    mount = Mount("server", ROOT + "/in", ["--read-rate=512k"])
    c = LocalCluster(3, inputs=[mount.place])
    read = Watch("server/keys", IN_ACCESS)
    job = c.detach("submit", "t", "--local", mount.place / "keys", "--nodes", "n0")
    read.wait()
    time.sleep(2)
    mapping[:] = b"new\n" * LINES
    status, _, said = c.attempt("job", "wait", job)
    if status != 0:
        return control, f"the job failed: {said[-300:]}"
    new = c.must("cat", "t").count(b"new")
    return 0 < new < LINES, f"exit 0 with {new} new keys of {LINES}"
