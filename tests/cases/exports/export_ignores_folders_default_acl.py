"""An export into an empty folder whose default ACL and set-group-id bit give new files to one group, and
keep all others out. The control's parent folder has the same settings. The variant `shared` exports on the
nodes."""

import os
import subprocess
from pathlib import Path

from cases.rig.basics import ROOT, need, need_program, need_root, shell
from cases.rig.local import LocalCluster

READERS, STRANGERS = 4000, 4321


def can_read(account, name):
    words = ["setpriv", f"--reuid={account}", f"--regid={account}", "--clear-groups", "cat", name]
    return subprocess.run(words, cwd="out/index", capture_output=True).returncode == 0


def show(control, shared=False):
    need_root("a second account")
    need_program("setfacl")
    os.umask(0o022)
    os.makedirs("out/index")
    for folder in ["out/index", "out"] if control else ["out/index"]:
        shell(f"chgrp {READERS} {folder} && chmod 2755 {folder}")
        need(subprocess.call(["setfacl", "-dm", "u::rwx,g::rx,o::-", folder]) == 0, "a file system with ACLs")
    (probe := Path("out/index/probe")).write_text("as any other program writes it")
    assert can_read(READERS, "probe") and not can_read(STRANGERS, "probe")
    probe.unlink()

    c = LocalCluster(3, outputs=[f"{ROOT}/out"])
    c.must("submit", "t", stdin=b"secret-b\nsecret-a\n")
    c.must("export", "t", f"{ROOT}/out/index", "--parts", 1, *(["--shared"] if shared else []))
    status = os.stat("out/index/part-00000.txt")
    leaks = can_read(STRANGERS, "part-00000.txt")
    return leaks or status.st_gid != READERS, (
        f"the part has mode {status.st_mode & 0o777:o} and group {status.st_gid}, where the folder asks for "
        f"640 and {READERS}; a stranger {'can' if leaks else 'cannot'} read it"
    )
