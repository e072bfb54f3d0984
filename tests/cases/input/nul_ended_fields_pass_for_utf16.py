"""Each key has two fields of fixed width, a digest and a time, each ended by NUL. "Every other byte, CR and
NUL included, is part of it." In the control the time has one digit more."""

import hashlib

from cases.rig.inputs import sorted_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    time = 20270109120000 if control else 1799511526018
    digests = (hashlib.md5(b"%d" % number).hexdigest().encode() for number in range(1000))
    text = b"".join(b"%s\0%d\0\n" % (digest, time) for digest in digests)
    status, _, said = c.attempt("submit", "t", stdin=text)
    if status == 0:
        c.require_table("t", sorted_text(text))
    return status != 0, f"submit exits {status}: {said[-150:]}"
