"""A table has a takedown within the documented size. 32 HTTP clients, the documented number of transfers,
slowly read its keys from one node with the default --memory 1G, which also sorts 300 MB for another table.
In the control, the takedown has 100 keys."""

import base64
import http.client
import random

from cases.rig.basics import ROOT, say
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster

CLIENTS = 32


def show(control):
    c = LocalCluster(3, memory=None, threads=2, inputs=[ROOT], timeout=280)
    source = random.Random(1)
    keys = [base64.b64encode(source.randbytes(750)) + b"\n" for _ in range(100_000)]
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"".join(keys))
    with open(ROOT + "/hidden", "wb") as out:
        out.writelines(keys[: 100 if control else 16_200])
    if c.run("takedown", "add", "t", "--keys", "hidden", check=False).returncode != 0:
        return False, "the takedown was refused"
    night = generate("night", "urls", "--bytes", "300M")
    say("before:", c.peaks())
    leader = c.status()["leader"]
    node = next(node for node in c.config()["nodes"] if node["name"] != leader)
    headers = {"Authorization": "Bearer " + c.reader_token}
    answers = []
    for _ in range(CLIENTS):
        connection = http.client.HTTPConnection(node["http_address"], timeout=60)
        connection.request("GET", "/v1/tables/t/keys", headers=headers)
        answers.append(connection.getresponse())
        for answer in answers:
            answer.read(64 << 10)
    say("with the readers alone:", c.peaks())
    c.must("submit", "other", "--local", night, "--nodes", node["name"])
    served = sum(answer.status == 200 for answer in answers)
    for answer in answers:
        while answer.read(1 << 20):
            pass
    after = c.peaks()
    return max(
        after.values()
    ) > 1024, f"{served} reads from {node['name']}; peak resident MiB with --memory 1G: {after}"
