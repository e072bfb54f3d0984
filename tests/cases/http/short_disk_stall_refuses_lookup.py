"""Two slow clients download a large table from a node of 64 MiB, whose disk then stalls for 3 s. A look-up of
200 KB comes in that time. Look-ups never wait for transfers, so it must be answered once the disk is back. In
the control, the disk stalls for 1 s."""

import threading
import time

from cases.rig.inputs import captures
from cases.rig.machines import MachineCluster

LOOKUP = "/v1/tables/t/keys?prefix=org,example)/page/55"


def show(control):
    c = MachineCluster(3, memory="64M", own_disks=True)
    c.must("submit", "t", "--mirror", "before-commit", stdin=captures(200_000))
    node = (c.leader_number() + 1) % 3
    slow = [c.connect(node) for _ in range(2)]
    for connection in slow:
        connection.request("GET", "/v1/tables/t/keys", None, {"Authorization": f"Bearer {c.token}"})
        assert connection.sock.recv(12) == b"HTTP/1.1 200"
    status, wanted, _ = c.ask(node, LOOKUP)
    assert status == 200 and len(wanted) > 100_000

    c.freeze(node)
    threading.Timer(1 if control else 3, c.thaw).start()
    began = time.monotonic()
    status, body, _ = c.ask(node, LOOKUP)
    return body != wanted, f"{status} after {time.monotonic() - began:.1f} s: {body[:110]!r}"
