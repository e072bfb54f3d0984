"""One machine is cut off for half a minute, far less than --patience. `load --local` must outlast that."""

import json
import os
import signal
import time

from cases.rig.basics import ROOT, shell, until
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all

SECONDS = 27


def show(control):
    c = MachineCluster(4)
    victim = 3 if c.leader_number() != 3 else 2
    for i in range(4):
        c.write(f"n{i}/keys", [os.urandom(24).hex().encode() for _ in range(200000)])
    # A thin link, so that the load is still under way when the fault comes.
    shell(f"tc -n m{victim} qdisc add dev eth0 root tbf rate 8mbit burst 32k limit 64k")

    def sent():
        return json.loads(shell(f"ip -n m{victim} -s -j link show eth0"))[0]["stats64"]["tx"]["bytes"]

    before = sent()
    load = c.spawn("load", "d", "--local", ROOT + "/in/{node}/keys", "--patience", "10m")
    try:
        until(lambda: sent() > before + 1_000_000, what="the load")
        # The control pauses the machine for as long, in place of cutting its cable.
        if control:
            signal_all(c.pids(victim), signal.SIGSTOP)
        else:
            shell(f"ip link set port{victim} nomaster")
        time.sleep(SECONDS)
        if control:
            signal_all(c.pids(victim), signal.SIGCONT)
        else:
            shell(f"ip link set port{victim} master hub")
        said = load.communicate(timeout=150)[1].decode().strip()
    finally:
        load.kill()
    return load.returncode != 0, (
        f"n{victim} was {'paused' if control else 'cut off'} for {SECONDS} s of a "
        f"patience of 10 min; load exited with {load.returncode}: {said.splitlines()[-1]}"
    )
