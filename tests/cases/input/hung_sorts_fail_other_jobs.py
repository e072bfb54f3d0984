"""The file server is lost while every node sorts a share of its files, and that job is cancelled. A job on
uploaded keys needs no such mount, so it must commit. In the control, the server is back by then."""

import contextlib
import os
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def has_open(pid, path):
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(descriptor) == str(path):
                return True
    return False


def show(control):
    os.mkdir("behind")
    url_file("behind/keys", "200M")
    mount = Mount("behind", ROOT + "/in")
    c = LocalCluster(3, inputs=[mount.place])
    pids = list(c.pids().values())
    mount.hang()
    job = c.detach("submit", "t", "--shared", mount.place / "*")
    deadline = time.monotonic() + 60
    while not all(has_open(pid, mount.place / "keys") for pid in pids):
        assert time.monotonic() < deadline, "no such moment came"
        mount.resume()
        time.sleep(0.001)
        mount.hang()
        time.sleep(0.02)
    c.must("job", "cancel", job)
    if control:
        mount.resume()
    status, _, said = c.attempt("submit", "u", "--patience", "10s", stdin=b"b\na\n", timeout=80)
    mount.resume()
    return status != 0, f"exit {status}: {said[-200:]}"
