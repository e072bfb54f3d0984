"""A machine stops without a word, and its disk is gone. `ls`, which is run at once, must not say that every
range has two copies. In the control it is run once the leader has given that machine up."""

import shutil
import signal

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"key\n")
    leader = f"n{c.leader_number()}"
    lost = min(set(c.holders("t")[0]) - {leader})
    c.signal(int(lost[1]), signal.SIGSTOP)
    shutil.rmtree(c.disk(int(lost[1]))[0])
    if control:
        until(lambda: c.status()["nodes"][int(lost[1])]["state"] != "up")
    (holders,) = c.holders("t")
    return lost in holders, f"{lost} is lost, and `ls` names {holders}"
