"""150 nodes. A table gets a takedown of 120,000 keys, which the default --memory allows, and is submitted
again. In the control, the takedown has 100 keys."""

import collections
import json
import subprocess
import time

from cases.rig.basics import ROOT, say
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster

NODES = 150


def show(control):
    c = LocalCluster(NODES, memory=None, threads=1, inputs=[ROOT], timeout=280)
    keys = generate("keys", "urls", "--bytes", "30M")
    night = ("submit", "t", "--local", ROOT + "/small", "--from-scratch")
    generate("small", "urls", "--bytes", "100K", "--seed", 2)
    c.must("submit", "other", stdin=b"a\n")
    say("first night: {:.1f} s".format(c.job(*night)[1]["seconds"]))
    with open(keys, "rb") as lines, open(ROOT + "/hidden", "wb") as out:
        out.writelines(lines.readlines()[: 100 if control else 120_000])
    if c.run("takedown", "add", "t", "--keys", "hidden", check=False).returncode != 0:
        return False, "the takedown was refused"
    before = c.status()
    began = time.time()
    job = c.spawn(*night, "--report", "second.json", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    failures, longest = 0, 0
    while job.poll() is None and time.time() - began < 170:
        failed, took = c.at_once([("cat", "other")])
        failures, longest = failures + len(failed), max(longest, took)
        time.sleep(0.5)
    took, code = time.time() - began, job.poll()
    job.kill()
    say("the client said:", job.communicate()[1].decode()[-600:])
    logs = "".join(c.log(node["name"]) for node in before["nodes"])
    events = collections.Counter(
        json.loads(line)["event"] for line in logs.splitlines() if line.startswith("{")
    )
    say("\n".join(line for line in logs.splitlines() if "stepped_down" in line))
    say({name: events[name] for name in ("elected", "stepped_down", "node_lost", "task_failed")})
    return code != 0 or failures > 0, (
        f"the job {'had not ended' if code is None else f'exited {code}'} after {took:.0f} s; "
        f"{failures} reads of another table failed meanwhile, and the longest took {longest:.0f} s"
    )
