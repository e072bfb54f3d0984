"""`sort -o` in a user namespace, as in a rootless container, over a file whose ACL names a user outside it.
The control has no ACL."""

import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need, need_program, need_root, shell


def show(control):
    need_root("a second account")
    need_program("setfacl")
    need(subprocess.call(["unshare", "-r", "true"]) == 0, "user namespaces")
    (file := Path("f")).write_bytes(b"b\na\n")
    if not control:
        shell("setfacl -m u:4321:r f")
    done = subprocess.run(["unshare", "-r", BINARY, "sort", "-o", file, file], capture_output=True, text=True)
    showed = done.returncode != 0 or file.read_bytes() != b"a\nb\n"
    return showed, f"exit {done.returncode}: {done.stderr.strip()}"
