"""Other traffic keeps about a second of data queued on one machine's link. The machine stops without a word,
and its disk is gone. `ls`, which is run after that, must not count its copies. In the control the link is
clear."""

import json
import shutil
import signal
import subprocess
import sys
import time

from cases.rig.basics import need_luck, shell
from cases.rig.machines import MachineCluster

FLOOD = """import socket, time
out = socket.socket(type=socket.SOCK_DGRAM)
out.setsockopt(socket.SOL_SOCKET, 32, 1 << 20)  # SO_SNDBUFFORCE
for _ in range(120):
    out.sendto(bytes(1000), ("10.55.0.1", 9))
while True:
    out.sendto(bytes(1000), ("10.55.0.1", 9))
    time.sleep(0.01)
"""


def show(control):
    c = MachineCluster(4)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"key\n")
    lost = min(set(c.holders("t")[0]) - {f"n{c.leader_number()}"})
    inside = ["ip", "netns", "exec", f"m{lost[1]}"]
    if not control:
        shell(" ".join(inside) + " tc qdisc add dev eth0 root tbf rate 900kbit burst 4k limit 1m")
        subprocess.Popen([*inside, sys.executable, "-c", FLOOD])
    time.sleep(2)
    need_luck(c.status()["nodes"][int(lost[1])]["state"] == "up", "the slow link has cost it its place")
    c.signal(int(lost[1]), signal.SIGSTOP)
    shutil.rmtree(c.disk(int(lost[1]))[0])
    status, out, said = c.attempt("ls", "t", "--json")
    assert status == 0, said
    holders = json.loads(out)["parts"][0]["nodes"]
    return lost in holders and lost not in said, f"{lost} is lost, and `ls` names {holders}; {said}"
