"""60 clients ask for keys of a lost range and hang up. 6 s later another table is read and written."""

import json
import os
import time

from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(8, timeout=200)
    keys = b"".join(b"h%03d/%s\n" % (n % 200, os.urandom(40).hex().encode()) for n in range(200_000))
    cluster.run("submit", "m", "--mirror", "before-commit", stdin=keys)
    parts = json.loads(cluster.ask(0, "/v1/tables/m")[1])["parts"]
    part = min(
        parts,
        key=lambda one: sum(
            name in cluster.config()["keepers"] or name == f"n{cluster.leader_number()}"
            for name in one["nodes"]
        ),
    )
    lost = [int(name[1:]) for name in part["nodes"]]
    sound = next(one for one in parts if not set(one["nodes"]) & set(part["nodes"]))
    node = next(n for n in range(8) if n not in lost and n != cluster.leader_number())
    lines = cluster.ask(node, f"/v1/tables/m/parts/{(sound if control else part)['part']}")[1].split()
    prefix = lines[len(lines) // 2][:20].decode()
    for victim in lost:
        os.kill(cluster.pid(victim), 9)
    time.sleep(12)
    for _ in range(60):
        with cluster.dial(node) as link:
            link.sendall(
                f"GET /v1/tables/m/keys?prefix={prefix} HTTP/1.1\r\nHost: "
                f"h\r\nAuthorization: Bearer {cluster.reader_token}\r\n\r\n".encode()
            )
            time.sleep(0.02)
    time.sleep(6)
    read = cluster.ask(node, f"/v1/tables/m/parts/{sound['part']}")
    put = cluster.ask(node, "/v1/tables/other", "PUT", b"a\n")
    return 503 in (
        read[0],
        put[0],
    ), f"reading a sound part gave {read[0]}; a PUT to another table {put[0]} {put[1][:70]}"
