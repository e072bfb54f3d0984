"""A file is moved to and fro between two folders that a pattern matches, and leaves each before a walk gets
there. The job must commit it, or fail and name it. In the control, it stays. Variant: `coarse`, on a file
system whose times have whole seconds, so that the moves may leave no trace in them."""

import ctypes
import os
import select
import struct
import time

from cases.rig.basics import ROOT, need_root
from cases.rig.disks import mount_ext4
from cases.rig.local import LocalCluster

IN_OPEN = 0x20
FILES = 20_000


def opened_folders(events):
    """Their watches. An event with a name is about a file."""
    data = os.read(events, 1 << 20) if select.select([events], [], [], 0.1)[0] else b""
    at = 0
    while at < len(data):
        watch, _, _, name_bytes = struct.unpack_from("iIII", data, at)
        at += 16 + name_bytes
        if name_bytes == 0:
            yield watch


def show(control, coarse=False, linked=False):
    os.makedirs("inputs", exist_ok=True)
    if coarse:
        need_root("a loop device")
        mount_ext4("inputs", 256, "-I 128 -N 50000")
    for name in "abcd":
        os.makedirs(f"inputs/in/{name}")
    # As a node meets them. The large ones leave time for a move.
    large, one, other_large, other = (f"inputs/in/{name}" for name in os.listdir("inputs/in"))
    inner = "/sub" if linked else ""
    for folder in large + inner, other_large + inner:
        os.makedirs(folder, exist_ok=True)
        for number in range(FILES):
            open(f"{folder}/{number}", "w").close()
    c = LocalCluster(3)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    goes_to = {
        libc.inotify_add_watch(events, folder.encode(), IN_OPEN): f"{target}/moved"
        for folder, target in ((large, other), (other_large, one))
    }
    time.sleep(1.02 - time.time() % 1)
    place = f"{one}/moved"
    if linked:
        os.mkdir("inputs/batch")
        os.symlink(f"{ROOT}/inputs/batch", place)
    with open(place + inner, "w") as file:
        file.write("moved-key\n")
    pattern = f"{ROOT}/inputs/in/*/*" + "/*" * linked
    client = c.spawn_for_text("submit", "t", "--local", pattern, "--nodes", "n0")
    while not control and client.poll() is None:
        for target in filter(None, map(goes_to.get, opened_folders(events))):
            os.rename(place, target)
            place = target
    said = client.communicate()[0]
    if client.returncode != 0:
        return control or "moved" not in said, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"moved-key"], f"exit 0 with the keys {keys}"
