"""A sound gzip file has one member, whose text has no last LF and happens to be 37 times 16 KiB long. "A last
line needs no LF." In the control the text is one byte longer."""

import gzip

from cases.rig.inputs import sorted_text, url_text, write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    text = url_text("a", 20000)[: 37 * 16384 + control]
    assert not text.endswith(b"\n")
    status, _, said = c.attempt("submit", "t", write("keys.gz", [gzip.compress(text)]))
    if status == 0:
        c.require_table("t", sorted_text(text + b"\n"))
    return status != 0, f"submit exits {status}: {said[-250:]}"
