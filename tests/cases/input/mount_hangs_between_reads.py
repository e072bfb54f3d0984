"""One node's mount with many small `--local` files hangs in mid-job, at a moment when the node is asking
which file system a file is on, as it does for each. The job must name the node and fail at `--patience`. In
the control, the mount hangs at a moment when the node is in another call."""

import collections
import contextlib
import platform
import random
import time
from pathlib import Path

from cases.rig.basics import ROOT, need, need_luck, say
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster

CALLS = {"x86_64": {137: "statfs", 138: "fstatfs"}, "aarch64": {43: "statfs", 44: "fstatfs"}}


def stuck_calls(pid):
    """Those in which the process waits for FUSE."""
    names = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError, ValueError):
            if "request_wait_answer" in (thread / "wchan").read_text():
                number = int((thread / "syscall").read_text().split()[0])
                names.add(CALLS[platform.machine()].get(number, "other"))
    return names


def show(control, load=False, sorting=False):
    need(platform.machine() in CALLS, "x86_64 or aarch64")
    inputs, behind = Path(ROOT) / "in", Path(ROOT) / "behind"
    for folder, count in (inputs / "n0", 1), (inputs / "n1", 1), (behind, 20_000):
        folder.mkdir(parents=True)
        for number in range(count):
            (folder / f"keys-{number}").write_bytes(url_text(f"{folder.name}-{number}", 5))
    mount = Mount(behind, inputs / "n2", options=())
    c = LocalCluster(3, memory="256M", inputs=[inputs])
    pid = c.pid(2)
    words = ["load" if load else "submit", "t", "--local", f"{inputs}/{{node}}/*", "--patience", "10s"]
    client = c.spawn_for_text(*words)
    seen: collections.Counter[str] = collections.Counter()
    while client.poll() is None:
        time.sleep(random.uniform(0.02, 0.06))
        mount.hang()
        time.sleep(0.1)
        calls = stuck_calls(pid)
        seen[" ".join(sorted(calls))] += 1
        if calls == {"other" if control else "fstatfs" if sorting else "statfs"} or (
            calls == {"fstatfs"} and not control
        ):
            break
        mount.resume()
    say("hangs were tried at", dict(seen))
    assert client.poll() in (None, 0), client.communicate()[0]
    need_luck(client.poll() is None, "no such moment came")
    began = time.time()
    while client.poll() is None and time.time() < began + 60:
        time.sleep(0.5)
    status, took = client.poll(), time.time() - began
    noted = [node["name"] for node in c.status()["nodes"] if node["mount_hangs"]]
    job = c.json("job", "list", "--json")["jobs"][0]
    mount.resume()
    return status is None, (
        f"{took:.0f} s after the mount hung in {calls}, with a patience of 10 s, the job is {job['state']} "
        f"({job.get('phase') or job.get('error')}); `cluster status` sees a hang on {noted}"
    )
