"""`sort -o` on a private file that an ACL opens to one user. The control's has no ACL."""

import re
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need, need_program


def show(control):
    folder = Path(ROOT)
    need_program("setfacl")
    path = folder / "keys"
    path.write_bytes(b"b\na\n")
    path.chmod(0o600)
    need(control or subprocess.call(["setfacl", "-m", "u:65534:rw", path]) == 0, "a file system with ACLs")

    def group():
        return re.findall(
            r"^group::(...)", subprocess.check_output(["getfacl", "-cp", path], text=True), re.M
        )[0]

    before = group()
    status = subprocess.run([BINARY, "sort", "-o", path, path]).returncode
    return group() != before, f"exit {status}; the file's group had {before}, and now has {group()}"
