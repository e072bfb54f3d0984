"""A failed download is a page behind a blank line, and a gateway has packed each of its two writes as a gzip
member. The job must refuse it. In the control both are in one member."""

import gzip

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster

WRITES = [b"\r\n", b"<!DOCTYPE html>\n<html><head><title>404</title></head>\n<body>Not found</body></html>\n"]


def show(control):
    write("in/1.gz", [gzip.compress(url_text("a", 1000))])
    write("in/2.gz", map(gzip.compress, [b"".join(WRITES)] if control else WRITES))
    c = LocalCluster(3, inputs=[ROOT + "/in"])
    status, _, said = c.attempt("submit", "t", "--shared", ROOT + "/in/*")
    if status != 0:
        return "HTML" not in said, f"refused: {said[-200:]}"
    return True, f"exit 0, and the table has {[key for key in c.keys('t') if key.startswith(b'<')]}"
