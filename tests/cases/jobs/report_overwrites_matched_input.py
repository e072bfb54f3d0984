"""`--report` names, by a slip, a file that the job's `--shared` pattern matches. The file must stay whole, as
it does in the control, where `--shared` names it without a wildcard."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    write("in/a.cdx", [b"b\na\n"])
    c = LocalCluster(3, inputs=[ROOT + "/in"])
    pattern = "in/a.cdx" if control else "in/*.cdx"
    status, _, _ = c.attempt("submit", "t", "--shared", pattern, "--report", "in/a.cdx")
    now = Path("in/a.cdx").read_bytes()
    return now != b"b\na\n", f"submit exits {status}, and the input begins {now[:20]!r}"
