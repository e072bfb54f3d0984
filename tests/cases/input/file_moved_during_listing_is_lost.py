"""A file is moved from one matched folder to another, as from incoming/ to done/, while a job lists many
files. It matches the pattern all the time. The control moves it just before the job. Variants: `local`, and
`load` for `load --local`."""

import ctypes
import os

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster

IN_OPEN = 0x20
FILES = 60_000


def show(control, local=False, load=False):
    for name in "abc":
        os.makedirs(f"inputs/{name}")
    first, middle, last = (f"inputs/{name}" for name in os.listdir("inputs"))  # as a node meets them
    for number in range(FILES):
        with open(f"{middle}/{number}", "w") as file:
            file.write(f"key-{number}\n")
    with open(f"{last}/moved", "w") as file:
        file.write("moved-key\n")
    c = LocalCluster(3)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    assert libc.inotify_add_watch(events, middle.encode(), IN_OPEN) >= 0

    if control:
        os.rename(f"{last}/moved", f"{first}/moved")
    pattern = f"{ROOT}/inputs/*/*"
    how = ["--local", pattern, "--nodes", "n0"] if local or load else ["--shared", pattern]
    client = c.spawn_for_text("load" if load else "submit", "t", *how)
    os.read(events, 4096)  # the listing has reached the large folder
    if not control:
        os.rename(f"{last}/moved", f"{first}/moved")
    said = client.communicate()[0]
    if client.returncode != 0:
        return False, f"the job failed: {said[-300:]}"
    if load:
        c.must("submit", "t", "--dataset", "t")
    keys = c.keys("t")
    return len(keys) != FILES + 1, (
        f"exit 0 with {len(keys)} keys of {FILES + 1}; the moved file's is "
        f"{'there' if b'moved-key' in keys else 'missing'}"
    )
