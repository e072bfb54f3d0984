"""A follower's disk is frozen while the keys of a job on shared input cross. The job must commit within the
bound, and call no node crashed. `local`: the input is each node's own."""

from sorted_keys import as_lines

from cases.rig.basics import ROOT, shell, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control, local=False):
    c = MachineCluster(3, own_disks=True)
    shares = [url_keys("4M", seed) for seed in (1, 2, 3)]
    for i, keys in enumerate(shares):
        c.write(f"n{i}", keys)
        shell(f"tc -n m{i} qdisc add dev eth0 root tbf rate 1mbit burst 16k limit 50k")
    hung = (c.leader_number() + 1) % 3
    source = ["--local", ROOT + "/in/{node}"] if local else ["--shared", ROOT + "/in/*"]
    job = c.detach("submit", "t", *source, "--patience", "30s")
    until(lambda: c.json("job", "status", job, "--json")["phase"] == "exchanging", "the exchange")
    if not control:
        c.freeze(hung)
    for i in range(3):
        shell(f"tc -n m{i} qdisc del dev eth0 root")
    status, took = c.follow(job, 120)
    if status.get("state") != "committed":
        return True, f"{status.get('state')} after {took:.0f} s: {status.get('error') or status.get('phase')}"
    c.require_table("t", as_lines(sorted(sum(shares, []))))
    report = c.report(job)
    is_over = report["bytes"]["sort"] > report["sort_bound"]
    return is_over or bool(report["crashed"]), f"committed after {took:.0f} s; crashed: {report['crashed']}"
