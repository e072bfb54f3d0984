"""Of three machines, one is down when a long upload begins, and returns. Then another goes down for good.
Two machines are up throughout, so the upload must commit. In the control, the second stays up."""

import json
import subprocess

from cases.rig.basics import until
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    leader = c.leader()
    first, second = sorted({"n0", "n1", "n2"} - {leader})
    early, late = url_text("early", 50_000), url_text("late", 50_000)

    def count_up():
        return sum(node["up"] for node in json.loads(c.ask(int(leader[1]), "/v1/cluster")[1])["nodes"])

    c.kill(first)
    until(lambda: count_up() == 2, "the node to be missed")
    words = c.argv("submit", "t", "--patience", "20s")
    client = subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert client.stdin
    client.stdin.write(early)
    client.stdin.flush()
    c.start_all()
    until(lambda: count_up() == 3 and all(one.get("caught_up") for one in c.status()["nodes"]), "all")
    if not control:
        c.kill(second)
    said = client.communicate(late)[1]
    if client.returncode != 0:
        return True, f"submit exits {client.returncode}: {said[-200:]!r}"
    c.require_table("t", sorted_text(early + late))
    return False, "it committed"
