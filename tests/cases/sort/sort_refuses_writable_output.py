"""`sort -o f` by an account that may write both the file and its folder, but not search a folder above, as
after `sudo -u`. Variants: `bound`, a file that is mounted on its own, as by `docker -v`; `sticky`, another
account's writable file in a folder like /tmp. The control has none of that. GNU sort is run likewise."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need_root, shell


def show(control, bound=False, sticky=False):
    need_root("a second account")
    os.makedirs("above/work")
    shutil.copy(BINARY, "above/work/prefixsort")
    os.chmod(".", 0o755)
    os.chmod("above", 0o755 if control or bound or sticky else 0o700)
    os.chmod("above/work", 0o1777 if sticky and not control else 0o777)
    (file := Path("above/work/f")).touch()
    file.chmod(0o666)
    if bound and not control:
        shell(f"mount --bind {file} {file}")

    def sort(*program):
        file.write_bytes(b"b\na\n")
        words = ["setpriv", "--reuid=4321", "--regid=4321", "--clear-groups", *program, "-o", "f", "f"]
        done = subprocess.run(words, cwd="above/work", capture_output=True, text=True)
        return done.returncode, file.read_bytes(), done.stderr.strip()

    gnus, ours = sort("sort"), sort("./prefixsort", "sort")
    return ours[:2] != gnus[:2], f"prefixsort gives {ours}, and GNU sort {gnus}"
