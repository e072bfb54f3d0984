"""A file was struck from a `--shared-list`, and is still on the shared disk. One machine of five sees the
list as it was. The job must commit only what the list names now, or fail and name the file. In the control,
no machine is stale."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    lines = [f"{write(data / name, [name.encode()])}\n".encode() for name in ("kept", "struck")]
    write(Path(ROOT, "stale", "paths"), lines)
    paths = write(data / "lists" / "paths", lines[:1])
    c = LocalCluster(5, inputs=[data])
    c.restart_gently(f"n{c.follower()}", [] if control else [(Path(ROOT, "stale"), data / "lists")])
    status, _, said = c.attempt("submit", "t", "--shared-list", paths, "--patience", "10s")
    if status != 0:
        return control or f"differ on {data}/struck" not in said, f"exit {status}: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"kept"], f"exit 0 with {keys}"
