"""Two partners of six are down. Five look-ups a second ask for lost keys, and one client for others."""

import json
import os
import signal
import threading
import time
from urllib.parse import quote

from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(6, memory="256M", timeout=200)
    keys = cluster.run("gen", "urls", "--bytes", "40M").stdout
    cluster.run("submit", "t", "--mirror", "before-commit", stdin=keys)
    parts = json.loads(cluster.ask(0, "/v1/tables/t")[1])["parts"]
    etcd = {member["machine"] for member in cluster.config()["etcd"]}
    lost = next(part for part in parts if len(etcd & set(part["machines"])) < 2)
    whole = next(part for part in parts if set(part["nodes"]) != set(lost["nodes"]))

    def middle_key(part):
        lines = cluster.run("cat", "t", "--part", str(part["part"])).stdout.splitlines()
        return "/v1/tables/t/keys?limit=1&prefix=" + quote(lines[len(lines) // 2], safe="")

    lost_path, whole_path = middle_key(lost), middle_key(whole)
    down = [int(name[1:]) for name in lost["nodes"]]
    for node in down:
        os.kill(cluster.pid(node), signal.SIGKILL)
    node = next(n for n in range(6) if n not in down)
    time.sleep(15)
    assert cluster.ask(node, whole_path, timeout=60)[0] == 200
    stop = threading.Event()

    def others():
        for _ in range(300):
            threading.Thread(
                target=cluster.ask, args=(node, whole_path if control else lost_path), daemon=True
            ).start()
            if stop.wait(0.2):
                return

    threading.Thread(target=others, daemon=True).start()
    time.sleep(12)
    seen = []
    for _ in range(3):
        began = time.time()
        seen.append((cluster.ask(node, whole_path)[0], round(time.time() - began, 2)))
    health = cluster.ask(node, "/healthz")[0]
    stop.set()
    return any(status != 200 or took > 5 for status, took in seen), (
        f"look-ups of a readable range got (status, seconds) {seen}; /healthz got {health}"
    )
