"""24 `cat` readers on one far host read a table of long keys from three nodes with --memory 64M, until that
host loses its link. Three seconds later a sound client uses another table, of ordinary keys and a few of
200 KB: it looks those up over HTTP, and prints the table. In the control, the far host did not read.

Look-ups (up to 4 MiB) never wait for transfers or slow clients."""

import base64
import random
import subprocess
import time

from cases.rig.basics import say, shell
from cases.rig.machines import MachineCluster, plug_in
from cases.rig.processes import cpu_seconds


def show(control):
    dice = random.Random(1)

    def key(number, size):
        return b"%06d " % number + base64.b64encode(dice.randbytes(size))

    c = MachineCluster(3, memory="64M")
    other = [key(n, 30 if n % 1000 else 150_000) for n in range(6000)]
    for name, keys in (("long", [key(n, 600_000) for n in range(60)]), ("other", other)):
        c.must("submit", name, "--shared", c.write(name, keys), "--mirror", "before-commit")
    # Or a new port might change the bridge's address.
    shell("ip link set hub address $(ip -br link show hub | awk '{print $3}')")
    plug_in("far", "portfar", "10.55.0.200")
    shell("tc qdisc replace dev portfar root tbf rate 50mbit burst 64k limit 500k")
    for n in range(0 if control else 24):
        words = c.argv("cat", "long", "--from", f"{2 * n:06}")
        subprocess.Popen(["ip", "netns", "exec", "far", *words], stdout=subprocess.DEVNULL)
    time.sleep(5)
    shell("ip -n far link set eth0 down")
    time.sleep(3)
    used = -sum(cpu_seconds(c.processes[node].pid) for node in range(3))
    waits = []
    for number in range(0, 6000, 2000):
        began = time.time()
        status, body, _ = c.ask(0, f"/v1/tables/other/keys?prefix={number:06}", timeout=10)
        assert status != 200 or body == other[number] + b"\n"
        waits.append((round(time.time() - began, 1), status))
    began = time.time()
    status = c.attempt("cat", "other", timeout=20)[0]
    used += sum(cpu_seconds(c.processes[node].pid) for node in range(3))
    say(f"cat exits {status} after {time.time() - began:.1f} s; the nodes used {used:.1f} s of CPU")
    return max(waits)[0] > 4, f"look-ups took (seconds, status): {waits}"
