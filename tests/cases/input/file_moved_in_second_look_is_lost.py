"""A `--local` job begins while one node is paused for two seconds, and a new file arrives on a node that has
20,000. While that node lists again, one of its old files is moved to another node's folder. The job must
commit that file once, or fail. In the control, it is moved before the job. Variant: `load`."""

import ctypes
import os
import signal
import struct
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

IN_CLOSE_NOWRITE, IN_OPEN = 0x10, 0x20


def after_walks(folder, count, action):
    """Only to make the moment certain."""
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    libc.inotify_add_watch(events, bytes(folder), IN_OPEN | IN_CLOSE_NOWRITE)

    def watch():
        walks = 0
        while walks < count:
            data = os.read(events, 4096)
            while data:
                _, mask, _, length = struct.unpack_from("iIII", data)
                walks += bool(mask & IN_CLOSE_NOWRITE) and length == 0
                data = data[16 + length :]
        action()

    threading.Thread(target=watch, daemon=True).start()


def show(control, load=False):
    data = Path(ROOT, "data")
    for node in range(5):
        write(data / f"n{node}" / "day" / "own", [b"own %d\n" % node])
    for number in range(20_000):
        write(data / "n1" / "day" / str(number), [b"old\n"])
    moved = write(data / ("n0" if control else "n1") / "day" / "moved", [b"moved\n"])
    c = LocalCluster(5, memory="256M", inputs=[data])
    os.kill(pid := c.pid("n4" if c.leader() != "n4" else "n3"), signal.SIGSTOP)
    client = c.spawn_for_text("load" if load else "submit", "t", "--local", data / "{node}" / "*" / "*")
    time.sleep(2)
    os.rename(write(Path(ROOT, "draft"), [b"new\n"]), data / "n1" / "day" / "new")
    if not control:
        after_walks(data / "n1", 2, lambda: os.rename(moved, data / "n0" / "day" / "moved"))
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return control, f"the job failed: {said[-300:]}"
    if load:
        c.must("submit", "t", "--dataset", "t")
    count = c.keys("t").count(b"moved")
    return count != 1, f"exit 0, with the moved file's key {count} times; moved: {not moved.exists()}"
