"""One follower's disk is frozen while a client sends it a look-up for 200 KB each second, for ten seconds.
Each must be answered, or refused with 503. Once the node has said that its disk hangs, it must answer a
look-up of one key, which needs no disk of its own. In the control, no disk is frozen.

The variant `lists` waits until the node has said so, and then asks three times for a list of over 64 KiB."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import until
from cases.rig.inputs import captures
from cases.rig.machines import MachineCluster

KEYS = "/v1/tables/t/keys?prefix=org,example)/page/"


def show(control, lists=False):
    c = MachineCluster(4, own_disks=True)
    c.must("submit", "t", "--mirror", "before-commit", stdin=captures(100000))
    for number in range(70 if lists else 0):
        c.must("takedown", "add", "t", "--prefix", f"none{number}", "--reason", "x" * 900)
    large, small = ("/v1/tables/t/takedowns", "/metrics") if lists else (KEYS + "55", KEYS + "55555")
    node = (c.leader_number() + 1) % 4

    def await_notice():
        until(lambda: control or c.status()["nodes"][node]["disk_hangs"], "the hang to be noticed")

    if not control:
        c.freeze(node)
    if lists:
        await_notice()
    with ThreadPoolExecutor(10) as pool:
        sent = []
        for _ in range(3 if lists else 10):
            sent.append(pool.submit(c.ask, node, large, timeout=60))
            time.sleep(1)
        await_notice()
        statuses = [one.result()[0] for one in sent]
    status, body, _ = c.ask(node, small, timeout=15)
    health = c.ask(node, "/healthz")[0]
    return 0 in statuses or status != 200, (
        f"{statuses.count(0)} of {len(sent)} requests had no answer after 60 s ({statuses}); "
        f"{small} then gets {status or 'none'} {body[:90] if status != 200 else b''!r}, and /healthz {health}"
    )
