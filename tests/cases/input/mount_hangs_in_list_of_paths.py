"""The leader's mount hangs while it goes through a `--shared-list`, at a moment when it asks for the status
of a file that it has opened. In the control, it is in another call. Other nodes must do the job."""

import contextlib
import os
import platform
import random
import time
from pathlib import Path

from cases.rig.basics import ROOT, need, need_luck, wait
from cases.rig.disks import Mount
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

FSTAT = {"x86_64": (5, 262, 332), "aarch64": (79, 80, 291)}  # fstat, fstatat and statx


def stuck_calls(pid):
    """For each in which the process waits for FUSE, whether it asks for the status of an open file."""
    calls = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError, ValueError):
            if "request_wait_answer" not in (thread / "wchan").read_text():
                continue
            number, descriptor = (thread / "syscall").read_text().split()[:2]
            opened = Path(f"/proc/{pid}/fdinfo/{int(descriptor, 16)}")
            is_open = opened.exists() and not int(opened.read_text().split()[3], 8) & os.O_PATH
            calls.add(int(number) in FSTAT[platform.machine()] and is_open)
    return calls


def show(control):
    need(platform.machine() in FSTAT, "x86_64 or aarch64")
    data, count = Path(ROOT, "data"), 10_000
    for number in range(count):
        write(data / f"keys-{number}", [b"%d\n" % number])
    paths = write(Path(ROOT, "lists", "paths"), [b"%s/keys-%d\n" % (bytes(data), n) for n in range(count)])
    mount = Mount(data, ROOT + "/view")
    c = LocalCluster(3, memory="256M", inputs=[data, paths.parent])
    c.restart_gently("n0", [(mount.place, data)])
    c.make_leader("n0")
    pid = c.pid("n0")
    client = c.spawn_for_text("submit", "t", "--shared-list", paths)
    while client.poll() is None:
        time.sleep(random.uniform(0.001, 0.005))
        mount.hang()
        time.sleep(0.02)
        if stuck_calls(pid) == {not control}:
            break
        mount.resume()
    assert client.poll() in (None, 0), client.communicate()[0]
    need_luck(client.poll() is None, "no such moment came")
    wait(lambda: client.poll() is not None, 90)
    status = client.poll()
    mount.resume()
    return status != 0 or len(c.keys("t")) != count, f"the job's exit status is {status}"
