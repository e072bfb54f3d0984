"""Links carry 4 Mbit/s, the cluster is idle, and etcd's log has about 2 MB. One machine comes back with an
empty disk. etcd needs minutes to send that log, and the member must be left to take it. It must have joined
soon after the links are fast again.

In the control the links are fast."""

import shutil

from cases.rig.basics import say
from cases.rig.inputs import url_text, write
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="512M")
    c.must("submit", "t", stdin=b"key\n")
    for number in range(20):
        keys = write("keys", [url_text(f"{number}", 4000)])
        c.must("takedown", "add", "t", "--reason", "x", "--keys", keys)
    say("etcd's database has", c.etcd_status(1)["dbSize"], "bytes")
    if not control:
        c.slow_links("4mbit")
    c.kill(0)
    for folder in c.disk(0):
        shutil.rmtree(folder)
    c.start(0)
    c.ready(70, must=False)
    wipes = c.log(0).count('"etcd_files_set_aside"')
    c.slow_links("1gbit")
    has_joined = bool(c.ready(must=False))
    return wipes > 0 or not has_joined, f"wiped {wipes} times while it caught up; joined: {has_joined}"
