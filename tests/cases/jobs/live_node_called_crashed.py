"""One node's traffic passes a sidecar proxy, which is down for 8 s in mid-exchange. No node ends, so the
bound must hold, and a job that outlasts the node's absence must name none as crashed. One that ends without
the node may name it, as down and given up. Two jobs are tried, and more until one has outlasted it. In the
control, the proxy is only paused."""

import signal
import subprocess
import sys
import time

from cases.rig.basics import until
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster, nft

PROXY = """
import contextlib, socket, threading
SO_ORIGINAL_DST = 80
def pump(a, b):
    with contextlib.suppress(OSError):
        while data := a.recv(65536):
            b.sendall(data)
        b.shutdown(socket.SHUT_WR)
def serve(a):
    to = a.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
    b = socket.socket()
    b.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
    if b.connect_ex((socket.inet_ntoa(to[4:8]), 7400)):
        return a.close()
    for one in (a, b):
        one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=pump, args=(b, a)).start()
    pump(a, b)
listener = socket.create_server(("", 7500))
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
REDIRECT = """add table ip n
add chain ip n i { type nat hook prerouting priority -100; }
add chain ip n o { type nat hook output priority -100; }
add rule ip n i tcp dport 7400 redirect to :7500
add rule ip n o meta mark != 1 tcp dport 7400 redirect to :7500"""


def start_proxy(machine):
    return subprocess.Popen(["ip", "netns", "exec", f"m{machine}", sys.executable, "-c", PROXY])


def show(control):
    c = MachineCluster(6)
    path, wanted = random_keys("20M")
    victim = 5 if c.leader_number() != 5 else 4
    c.kill(victim)
    proxy = start_proxy(victim)
    nft(f"m{victim}", REDIRECT)
    time.sleep(1)
    c.start(victim)
    time.sleep(2)
    c.slow_links("6mbit")
    outlasted = 0
    for turn in range(5):
        c.ready()
        table = f"t{turn}"
        job = c.detach("submit", table, "--shared", path, "--mirror", "never")

        def phase(job=job):
            return c.json_if_any("job", "status", job, "--json").get("phase", "queued")

        until(lambda: phase() not in ("queued", "sorting", "planning"), "the exchange", 120)
        proxy.send_signal(signal.SIGSTOP if control else signal.SIGTERM)
        time.sleep(8)
        if control:
            proxy.send_signal(signal.SIGCONT)
        else:
            proxy = start_proxy(victim)
        until(lambda: c.status()["nodes"][victim]["state"] == "up", "the node to return")
        is_back = c.json("job", "status", job, "--json")["state"] == "running"
        outlasted += is_back
        status, _ = c.follow(job, 180)
        assert all(map(c.running, range(c.size))), "a node died"
        if status.get("state") != "committed":
            return True, f"the job is {status.get('state')}: {status.get('error')}"
        c.require_table(table, wanted)
        report = c.report(job)
        excused = set() if is_back else {f"n{victim}"}
        if set(report["crashed"]) - excused or report["bytes"]["sort"] > report["sort_bound"]:
            spent = f"{report['bytes']['sort']} bytes of a bound of {report['sort_bound']}"
            return True, f"no node ended, but the report names {report['crashed']} as crashed, with {spent}"
        if outlasted and turn > 0:
            return False, "no live node was called crashed"
    raise RuntimeError("each job ended before the node was back")
