"""All nodes see the one file of a `--local` night. On a later night, a line is added after some nodes have
listed it for the last time, and before another has. The job must commit each key once, or fail and name the
file. In the control, the line is added before the job. Variant: `load`."""

import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import mount_ext4
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control, load=False):
    mount_ext4(data := Path(ROOT, "data"), 32, "-I 256")
    common = write(data / "in" / "common", [url_text("old", 5000)])
    c = LocalCluster(5, inputs=[data])
    late, other = [name for name in c.pids() if name != c.leader()][-2:]
    time.sleep(2.5)
    night = ("load" if load else "submit", "t", "--local", data / "in" / "*")
    for _ in range(2 if load else 1):
        c.must(*night)

    def grow():
        with open(common, "ab") as file:
            file.write(b"http://new.example/\n")

    if control:
        grow()
    c.pause(other)  # only to make the moment certain: all others finish their first look
    client = c.spawn_for_text(*night)
    time.sleep(1.5)
    c.pause(late)
    c.resume(other)
    time.sleep(1.5)
    if not control:
        grow()
    c.resume(late)
    said = client.communicate(timeout=90)[0]
    if client.returncode != 0:
        return control or "common" not in said, f"the job failed: {said[-300:]}"
    if load:
        c.must("submit", "t", "--dataset", "t")
    count = len(c.keys("t"))
    return count != 5001, f"exit 0, with {count} keys from a file of 5001"
