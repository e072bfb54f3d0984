"""The read-only token compares a table's count of keys with the keys that it is given. In the control none is
taken down."""

import json

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\nb1\nb2\nc\n")
    if not control:
        c.must("takedown", "add", "t", "--prefix", "b")
    counted = json.loads(c.ask(0, "/v1/tables/t")[1])["keys"]
    given = len(c.ask(0, "/v1/tables/t/keys")[1].splitlines())
    return counted != given, f"the table is said to have {counted} keys, and gives {given}"
