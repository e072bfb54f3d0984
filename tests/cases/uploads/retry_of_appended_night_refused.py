"""A second night submits last night's file and a new one, with a request id. The retry sends the same lines
on standard input. Uploads are compared by content, so it must follow the first job. The control has no
first night."""

from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    old, new = url_text("old", 3000), url_text("new", 100)
    files = write("old", [old]), write("new", [new])
    c = LocalCluster(3)
    if not control:
        c.must("submit", "t", files[0])
    c.must("submit", "t", *files, "--request-id", "tonight")
    status, _, said = c.attempt("submit", "t", "--request-id", "tonight", stdin=old + new)
    return status != 0, f"the retry exits {status}: {said[:160]!r}"
