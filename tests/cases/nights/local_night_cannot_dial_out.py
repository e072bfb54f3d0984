"""One follower of four cannot call other nodes, while their calls reach it. A later `--local` night with
`--patience 10s` must then commit or fail. In the control, that follower is cut off in both directions."""

import glob

from cases.rig.inputs import local_files
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    _, pattern = local_files(4)
    c.must("submit", "t", "--local", pattern, "--mirror", "before-commit")
    for path in glob.glob(pattern.replace("{node}", "n*")):
        with open(path, "ab") as file:
            file.writelines(b"%x/%s\n" % (i * 7919, path.encode()) for i in range(3000))
    victim = 3 if c.leader_number() != 3 else 2
    c.rule(victim, "iif eth0 drop" if control else "iif eth0 tcp sport 7400 drop")
    status, took = c.follow(c.detach("submit", "t", "--local", pattern, "--patience", "10s"), 75)
    return status["state"] not in ("failed", "committed"), (
        f"after {took:.0f} s the job is {status['state']}, in phase {status['phase']!r}, "
        f"waiting for {status['waiting_for']!r}"
    )
