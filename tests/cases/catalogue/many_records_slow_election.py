"""With the default `--memory`, 100 small tables get 200 takedowns each, a quick way to 20,000 records. Old
jobs and tables leave records too. The leader's node is then killed. The control has one takedown a table.

"If the leader itself is lost, new reads wait about 4 s for an election, and 3 s more if etcd's leader was on
the same machine"."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import shell, until
from cases.rig.hosts import HostCluster
from cases.rig.processes import cpu_seconds, processes_with


def show(control):
    shell("mkdir -p c/data && mount -t tmpfs none c/data")  # so that no disk is to blame
    c = HostCluster(4, memory="1G")

    def fill(number):
        c.must("submit", f"t{number}", stdin=b"a\n")
        link = c.connect(number % 4)
        for at in range(1 if control else 200):
            body = json.dumps({"prefixes": [f"org,site{at})/"]})
            link.request("POST", f"/v1/tables/t{number}/takedowns", body, headers)
            answer = link.getresponse()
            assert answer.read() and answer.status < 300

    headers = {"Authorization": f"Bearer {c.token}", "Content-Type": "application/json"}
    list(ThreadPoolExecutor(4).map(fill, range(100)))
    leader = c.ready() and c.leader_number()
    members = [pid for at in range(4) if at != leader for pid in processes_with(f"--name=m{at}")]
    began, used = time.time(), sum(map(cpu_seconds, members))
    c.kill(leader)
    until(lambda: c.attempt("cat", "t0")[0] == 0, "a read", 200)
    waited, used = time.time() - began, sum(map(cpu_seconds, members)) - used
    return waited > 11, f"reads waited {waited:.1f} s, in which etcd took {used:.1f} s of CPU"
