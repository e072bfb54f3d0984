"""A machine is lost while an upload arrives, and another after its 202. The job must commit."""

import collections
import glob
import json
import os
import shutil
import subprocess
import time

from sorted_keys import as_lines

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(6)
    leader = c.leader_number()
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    first, spare = [i for i in range(6) if i != leader and i not in members][:2]  # so etcd keeps its quorum
    gateway = next(i for i in members if i != leader)

    def destroy(i):
        c.kill(i)
        shutil.rmtree(c.disk(i)[0])

    def lose_first():
        destroy(first)
        time.sleep(15)  # time enough to notice it, and to replace its copies

    # An open pipe keeps the upload's job in the queue, as a long job on the same table would.
    ahead = c.spawn("submit", "t", stdin=subprocess.PIPE)
    holder = until(lambda: [j["job"] for j in c.json("job", "list", "--json")["jobs"]])[0]
    if control:
        lose_first()
    keys = [os.urandom(24).hex().encode() for _ in range(800000)]
    body = as_lines(keys)
    put = c.connect(gateway)
    put.putrequest("PUT", "/v1/tables/t?patience=20s")
    put.putheader("Authorization", "Bearer " + c.token)
    put.putheader("Content-Length", len(body))
    put.endheaders(body[:-1000])
    time.sleep(4)
    if not control:
        lose_first()
    put.send(body[-1000:])
    answer = put.getresponse()
    text = answer.read()
    if answer.status != 202:
        ahead.kill()
        return False, f"the upload was refused: {answer.status} {text}"
    job = json.loads(text)["job"]

    holders = collections.defaultdict(list)
    for i in range(6):
        for path in glob.glob(f"{c.disk(i)[0]}/**", recursive=True):
            if job in path and "chunk" in path and os.path.isfile(path):
                holders[os.path.basename(path)].append(i)
    singles = [machines[0] for machines in holders.values() if len(machines) == 1]
    # One machine is lost after the 202.
    second = next((i for i in singles if i != leader), singles[0] if singles else spare)
    time.sleep(10)
    destroy(second)
    c.must("job", "cancel", holder)
    ahead.kill()
    status, _, said = c.attempt("job", "wait", job, timeout=200)
    is_right = status == 0 and c.must("cat", "t") == as_lines(sorted(keys))
    return not is_right, (
        f"at the 202, {len(singles)} of {len(holders)} chunks "
        f"were on one machine; after the loss of one more: "
        + ("the job committed" if is_right else said.strip().splitlines()[-1])
    )
