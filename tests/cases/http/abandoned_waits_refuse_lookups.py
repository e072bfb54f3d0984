"""A script polls an open job with `?wait=60s`, but hangs up each time without waiting, 60 times. Some seconds
later, with no client connected, a look-up of 200 KB and a small upload must be served. In the control, the
polls have no `wait`."""

import subprocess
import time

from cases.rig.basics import until
from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=captures(1000))
    loader = subprocess.Popen(c.argv("submit", "slow"), stdin=subprocess.PIPE)
    job = until(lambda: c.json("job", "list", "--json")["jobs"][1:], "the open job")[0]["job"]
    for _ in range(60):
        c.ask(0, f"/v1/jobs/{job}{'' if control else '?wait=60s'}", timeout=0.1)
    time.sleep(10)
    answers = [c.ask(0, "/v1/tables/t/cdx?url=example.org/*"), c.ask(0, "/v1/tables/u", "PUT", b"a\n")]
    loader.kill()
    seen = [(status, body[:70]) for status, body, _ in answers]
    return [status for status, _ in seen] != [200, 202], str(seen)
