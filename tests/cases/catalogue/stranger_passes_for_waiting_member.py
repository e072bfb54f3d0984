"""Of a new cluster's three hosts, one does not come up. Another program listens at its beacon port, and
answers as a waiting member of release 0.8.0 did. In the control nothing listens there.

The others go on waiting, `cluster status` says so, and their beacons tell a stranger nothing."""

import contextlib
import socket
import threading
import time

from cases.rig.basics import until
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3, start=False)
    places = [member["beacon_address"].split(":") for member in c.config()["etcd"]]
    places = [(host, int(port)) for host, port in places]

    def answer(listener):
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as visitor:
                visitor.sendall(b"E")
                visitor.recv(100)

    if not control:
        threading.Thread(target=answer, args=[socket.create_server(places[2])], daemon=True).start()
    c.start(0, 1)
    until(lambda: all("etcd_waiting" in c.log(machine) for machine in (0, 1)), "both to wait", 30)
    time.sleep(5)
    rows = [(member["state"], member.get("waiting")) for member in c.status()["etcd"]]
    if rows != [("down", True), ("down", True), ("down", False)]:
        return True, f"the members' states, and whether they wait: {rows}"
    with socket.create_connection(places[0], 10) as visitor:
        told = visitor.recv(100)
    return told != b"", f"a stranger is told {told!r}"
