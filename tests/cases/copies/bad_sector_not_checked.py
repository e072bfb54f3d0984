"""One file gives EIO on reads. A read that fails must have it set aside, and a merge must commit."""

import os
import subprocess
import time

from cases.rig.basics import need_program, need_root, say
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster
from cases.rig.processes import processes_with


def show(control):
    need_program("strace")
    need_root("tracing a node")
    c = LocalCluster(5)
    want = digest_of(url_file("in", "20M"), url_file("more", "300K", 2))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "never")
    time.sleep(2)
    leader = c.status()["leader"]
    node = next(nodes[0] for nodes in c.holders("t") if nodes[0] != leader)
    path = os.path.abspath(max(c.files(node, "segment-*"), key=os.path.getsize))
    # All this must come before the scrubber's next round: 30 s after the start here, days on a full disk.
    if control:  # the same file is damaged, but by a flipped bit
        flip(path)
    else:
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-P",
                path,
                "-e",
                "trace=pread64",
                "-e",
                "inject=pread64:error=EIO",
                "-p",
                str(processes_with("node", "--name", node)[0]),
            ]
        )
        time.sleep(1.5)
    say("cat works:", c.digest("t") == digest_of("in"))
    time.sleep(2)
    checked = bool(c.log_lines(node, "file_damaged"))
    say("set aside after the read:", checked)
    status, _, err = c.attempt("merge", "t", "--shared", os.path.abspath("more"), timeout=200)
    if checked and status == 0 and c.digest("t") == want:
        return False, "the read had the file set aside, and the merge committed"
    return (
        True,
        f"set aside after a failed read: {checked}; merge exits {status}: {err.splitlines()[-1][-200:]}",
    )
