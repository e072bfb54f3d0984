"""40 `cat` readers behind thin links read a table of long keys from three nodes with --memory 64M, until they
are all paused. A sound client then prints that table, and must not wait for each of them in turn. In the
control, they did not read."""

import base64
import random
import signal
import subprocess
import time

from cases.rig.basics import shell
from cases.rig.machines import MachineCluster, plug_in


def show(control):
    dice = random.Random(1)
    keys = [b"%06d " % n + base64.b64encode(dice.randbytes(600_000)) for n in range(60)]
    c = MachineCluster(3, memory="64M")
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    # Or a new port might change the bridge's address.
    shell("ip link set hub address $(ip -br link show hub | awk '{print $3}')")
    hosts = ["far0", "far1"]
    for number, host in enumerate(hosts):
        plug_in(host, f"port{host}", f"10.55.0.20{number}")
        shell(f"tc qdisc replace dev port{host} root tbf rate 25mbit burst 64k limit 500k")
        shell(f"ip netns exec {host} sh -c 'echo 4096 65536 131072 > /proc/sys/net/ipv4/tcp_rmem'")
    readers = []
    for n in range(0 if control else 40):
        words = ["ip", "netns", "exec", hosts[n % 2], *c.argv("cat", "t", "--from", f"{n:06}")]
        readers.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
    time.sleep(5)
    assert all(reader.poll() is None for reader in readers)
    for reader in readers:
        reader.send_signal(signal.SIGSTOP)
    began = time.time()
    status, out, said = c.attempt("cat", "t", timeout=22)
    seen = f"cat exits {status} after {time.time() - began:.0f} s: {said}"
    return (status, out.splitlines()) != (0, keys), seen
