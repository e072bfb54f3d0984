"""One disk hangs while a table is being mirrored. `job report` and `job wait --mirrored` must still
answer, for later tables too."""

import subprocess

from cases.rig.basics import shell, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, own_disks=True)
    path = c.write("keys", url_keys("4M", 1))
    hung = (c.leader_number() + 1) % 4

    def submit(table):
        job = c.detach("submit", table, "--shared", path)
        c.must("job", "wait", job)
        return job

    def is_mirrored(table):
        return c.json("versions", table, "--json")["versions"][0]["mirrored"]

    # Thin links, so that the disk hangs while the first table's mirror still runs.
    for i in range(4):
        shell(f"tc -n m{i} qdisc add dev eth0 root tbf rate 2mbit burst 16k limit 50k")
    first = submit("first")
    if not control:
        c.freeze(hung)
    for i in range(4):
        shell(f"tc -n m{i} qdisc del dev eth0 root")
    second = submit("second")
    until(lambda: is_mirrored("first") and is_mirrored("second"), "both mirrors", 120)

    wait = c.spawn("job", "wait", second, "--mirrored")
    report, _, said = c.attempt("job", "report", first)
    try:
        waited = wait.wait(60)
    except subprocess.TimeoutExpired:
        waited = "no answer in over 60 s"
        wait.kill()
    return report != 0 or waited != 0, (
        f"`versions` shows both tables as mirrored; `job wait --mirrored` of the "
        f"second: {waited}; `job report` of the first: {report} {said.strip()[:45]}"
    )
