"""Another program slowly fills the link of the machine whose etcd member leads etcd, until its packets wait
3 s. The cluster's leader is on another machine. In the control the member is a follower.

The leader keeps its office."""

import subprocess
import sys

from cases.rig.basics import shell, wait
from cases.rig.etcd import etcd_leader
from cases.rig.machines import MachineCluster

FLOOD = """
import socket, time
link = socket.socket(type=socket.SOCK_DGRAM)
link.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)  # SO_SNDBUFFORCE
began = time.time()
for count in range(10**6):
    time.sleep(max(0, began + count * 0.0085 - time.time()))
    link.sendto(bytes(1200), ("10.55.0.1", 9))
"""


def show(control):
    c = MachineCluster(4)
    for _ in range(40):
        before, first = c.ready(), etcd_leader(c)
        leader = int(before["leader"][1:])
        if first not in (None, leader):
            break
        c.stop(leader)
        c.start(leader)
    members = {int(member["machine"][1:]) for member in before["etcd"]}
    slow = f"m{min(members - {first, leader}) if control else first}"
    shell(f"tc -n {slow} qdisc replace dev eth0 root tbf rate 1mbit burst 16k limit 450k")
    subprocess.Popen(["ip", "netns", "exec", slow, sys.executable, "-c", FLOOD])
    ended = c.log(leader).count("term_ended")
    is_deposed = bool(wait(lambda: c.log(leader).count("term_ended") > ended, 30))
    return is_deposed, f"n{leader} {'loses' if is_deposed else 'keeps'} its office"
