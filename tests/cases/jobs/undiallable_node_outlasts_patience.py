"""One follower of four drops all calls to its node port, while its own calls get through. Then a `--local`
job with `--patience 5s` is submitted.

The leader gives such a node up after 40 s, and a `--local` job then waits `--patience` and fails. Meanwhile
`job status` names what holds it up. In the control, that follower is cut off in both directions.
"""

from cases.rig.inputs import local_files
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    _, pattern = local_files(4)
    c.must("submit", "sound", "--local", pattern, "--mirror", "before-commit")
    victim = 3 if c.leader_number() != 3 else 2
    c.rule(victim, "iif eth0 drop" if control else "iif eth0 tcp dport 7400 drop")
    status, took = c.follow(c.detach("submit", "t", "--local", pattern, "--patience", "5s"), 85)
    shown = c.status()["nodes"][victim]["state"]
    return status["state"] not in ("failed", "committed"), (
        f"after {took:.0f} s the job is {status['state']}, in phase {status['phase']!r}, "
        f"waiting for {status['waiting_for']!r}; n{victim} is shown as {shown}"
    )
