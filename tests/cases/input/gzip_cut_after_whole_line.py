"""A gzip file of ten members, each of which ends a line, is cut after the sixth. In the control, it is cut
one byte later, inside the seventh."""

import gzip

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, inputs=[ROOT])
    members = [gzip.compress(url_text(str(number), 1000)) for number in range(10)]
    path = write(ROOT + "/keys.gz", [*members[:6], members[6][:control]])
    status, _, said = c.attempt("submit", "t", "--shared", path)
    if status != 0:
        return False, f"refused: {said[-200:]}"
    return True, f"exit 0 with {len(c.keys('t'))} of 10000 keys"
