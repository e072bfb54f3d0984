"""A block list of 6,000 hosts is replaced each night: the new takedown is added, and the old one is lifted.
At most two are in force, within 1/64 of --memory, so each must be accepted. In the control, the list has
keys in place of prefixes."""

import hashlib
import json

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=b"a\nb\n")
    hosts = [f"com,{hashlib.md5(b'%d' % n).hexdigest()[:14]})/" for n in range(6000)]
    body = json.dumps({"keys" if control else "prefixes": hosts})
    for night in range(1, 101):
        status, said, _ = c.ask(0, "/v1/tables/t/takedowns", "POST", body)
        if status != 201:
            break
        if night > 1:
            c.must("takedown", "lift", "t", night - 1)
    else:
        return False, "100 takedowns were accepted"
    c.must("takedown", "lift", "t", night - 1)
    c.must("rm", "t")
    c.must("submit", "other", stdin=b"a\n")
    later = c.ask(0, "/v1/tables/other/takedowns", "POST", body)[0]
    return later != 201, f"night {night} gets {status} {said[:120]!r}; with all lifted and t removed, {later}"
