"""Of six machines, one that has readers and the next are frozen with their clocks, for just as long. A
takedown is confirmed meanwhile. Then a reader sends a look-up of a key that the first holds, and both resume.
In the control, their clocks run on.

No read that starts after a takedown gives its keys."""

from cases.reads._frozen import FreezingCluster
from cases.rig.basics import need_luck

LOOKUP = "/v1/tables/index/keys?prefix=k"


def show(control):
    c = FreezingCluster(6)
    members = {int(member["machine"][1:]) for member in c.config()["etcd"]}
    for _ in range(20):
        c.put("index", [b"k secret\n"], "--from-scratch", "--mirror", "before-commit")
        pairs = [(node := int(name[1:]), (node + 1) % c.size) for name in c.holders("index")[0]]
        if pairs := [pair for pair in pairs if not members.issuperset(pair)]:
            break
    need_luck(pairs, "each such pair has most of etcd")
    node = pairs[0][0]
    assert c.answers(node, LOOKUP, 2)[-1][2] == b"k secret\n"
    reader = c.connect(node)
    with c.frozen_machine(*pairs[0], with_clocks=not control):
        c.must("takedown", "add", "index", "--prefix", "k secret")
        reader.request("GET", LOOKUP, headers={"Authorization": f"Bearer {c.reader_token}"})
    body = reader.getresponse().read()
    return b"secret" in body, f"the look-up gives {body!r}"
