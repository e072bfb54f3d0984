"""During an export to S3, one node's disk changes one bit of the scratch file that holds a part on its way.
The export must have the table's keys, or fail. In the control, no bit changes."""

import contextlib
import glob
import os
import threading

from cases.rig.basics import ROOT
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def flip_scratch(pid):
    """A scratch file has no name, so it is reached through the node's descriptor."""
    for link in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            path = os.readlink(link)
            if path.startswith(f"{ROOT}/cluster/") and path.endswith("(deleted)"):
                with open(link, "r+b", buffering=0) as file:
                    if os.path.getsize(link) in range(1000, 7 << 20):
                        byte = os.pread(file.fileno(), 1, 500)[0]
                        return os.pwrite(file.fileno(), bytes([byte ^ 4]), 500)
    return 0


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, outputs=["s3://crawl/out"], env=s3_env(proxy, signed=True))
    c.must("submit", "t", url_file("keys", "60M"), "--mirror", "never")
    pids, ended = c.pids().values(), threading.Event()
    flipped: list[bool] = []

    def damage():
        while not control and not flipped and not ended.wait(0.001):
            flipped.extend([True] * any(map(flip_scratch, pids)))

    thread = threading.Thread(target=damage)
    thread.start()
    status, _, said = c.attempt("export", "t", "s3://crawl/out/t", "--parts", 2)
    ended.set()
    thread.join()
    assert control or flipped, "no bit was flipped"
    if status != 0:
        assert not control, said
        return False, said
    exported = b"".join(map(minio.get, minio.keys("out/t/part-"))).split(b"\n")[:-1]
    wrong = [(theirs, ours) for theirs, ours in zip(exported, c.keys("t")) if theirs != ours]
    return bool(wrong), f"the export exits 0, with {minio.keys('out/t/_')}; wrong keys: {wrong[:1]}"
