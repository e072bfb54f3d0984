"""As `switched_link_mixes_copies`, but `current` is a folder, and the next release is renamed into its place.
The job must commit one release, or fail. In the control, the releases' times of modification differ."""

import json
import os
import time
from collections import Counter
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control, root=""):
    inner = "in/" if root else ""
    data = Path(ROOT, "data")
    for day, (folder, release) in enumerate([("current", "mon"), ("next", "tue")]):
        for shard in range(6):
            path = write(data / folder / f"{inner}{shard}", [url_text(f"{release}{shard}", 1000)])
            os.utime(path, (1, 1 + day * control))
    c = LocalCluster(6, inputs=[data / root], options=["--machines", 3])
    machines, leader = {node["name"]: node["machine"] for node in c.config()["nodes"]}, c.leader()
    shell("cp -a data copy")
    other = next(machine for machine in machines.values() if machine != machines[leader])
    for name in [one for one in machines if machines[one] == other]:
        c.restart_gently(name, [(Path(ROOT, "copy"), data)])
    c.pause(reader := next(one for one in machines if one != leader and machines[one] == machines[leader]))
    order = json.dumps({"table": "t", "shared": f"{data}/current/{inner}*"})
    job = json.loads(c.request(int(leader[1:]), "POST", "/v1/jobs", order)[1])["job"]
    time.sleep(2)
    for place in "data", "copy":
        shell(f"cd {place} && mv current old && mv next current")
    c.resume(reader)
    status, _, said = c.attempt("job", "wait", job)
    if status != 0:
        return "current/" not in said, f"the job failed: {said[-200:]}"
    counts = Counter(key.split(b"/")[2][:3].decode() for key in c.keys("t"))
    return len(counts) > 1, f"exit 0 with {dict(counts)}"
