"""Two CDX queries with a 16-byte filter, on a table of one line. Their clients leave after 2 s."""

import os
import signal
import time
from urllib.parse import quote

from cases.rig.local import LocalCluster

LINE = b'org,example)/ 20200101000000 {"url": "https://example.org/", "status": "200"}\n'
QUERY = "/v1/tables/t/cdx?url=example.org"


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=LINE)
    node = cluster.follower()
    pattern = "(?>^)+" if control else "(?>(*ACCEPT)^)+"
    for _ in range(2):  # as many as the node has turns for look-ups
        cluster.ask(node, QUERY + "&filter=" + quote("~url:" + pattern), timeout=2)
    time.sleep(30)
    before = cluster.cpu_seconds(node)
    time.sleep(2)
    cores = (cluster.cpu_seconds(node) - before) / 2
    status, body, _ = cluster.ask(node, QUERY)
    health = cluster.ask(node, "/healthz")[0]
    os.kill(cluster.pid(node), signal.SIGTERM)
    end = time.time() + 20
    while cluster.alive(node) and time.time() < end:
        time.sleep(0.2)
    ending = "ignored SIGTERM for 20 s" if cluster.alive(node) else "ended on SIGTERM"
    return (status, body) != (200, LINE) or cores > 0.5, (
        f"30 s after the clients left, the node used {cores:.1f} cores, a "
        f"plain look-up got {status}, /healthz got {health}, and it {ending}"
    )
