"""Both copies of a range rot after a check. A merge reads neither, a submit does, and no key is lost."""

import os
import shutil
import time

from cases.rig.basics import until
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, node_of
from cases.rig.rot import rot


def show(control):
    c = LocalCluster(3)
    nodes = ["n0", "n1", "n2"]
    for node in nodes:
        c.give_own_disk(node)
    until(lambda: all(map(c.is_up, nodes)), "all nodes")
    url_file("in", "20M")
    job = c.commit("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")["job"]

    def merge(key):
        c.must("merge", "t", "-", "--mirror", "before-commit", stdin=key)
        with open("in", "ab") as whole:
            whole.write(key)

    time.sleep(3)  # a file's times are trusted only once they have settled
    merge(b"zz1\n")  # which checks every copy
    time.sleep(3)
    c.kill(*nodes)
    paths = max(copies(job=job).values(), key=lambda both: os.path.getsize(both[0]))
    for number, path in enumerate(paths):
        shutil.copy(path, f"backup-{number}")
        if not control:
            rot(path)
    c.start_all()  # whose scrubbers begin 15 s later
    merge(b"zz2\n")
    if any(c.log_lines(node, "file_damaged") for node in nodes):
        return True, "after a restart, a merge read copies that had just passed"

    status, _, said = c.attempt("submit", "t", "--shared", os.path.abspath("in"), "--keep", 5)
    if not control and not any(c.log_lines(node_of(path), "file_damaged") for path in paths):
        return True, f"a submit did not check the copies that it keeps; it exits {status}: {said}"
    if status == 0 and c.digest("t") != digest_of("in"):
        return True, "a submit committed on rotten copies"
    c.attempt("verify", "t@3")
    for number, path in enumerate(paths):
        if not os.path.exists(path):
            shutil.copy(f"backup-{number}", path)
    until(lambda: c.attempt("cat", "t@3")[0] == 0, "the base to be taken back", 90)
    return c.digest("t@3") != digest_of("in"), "with its base put back, the merged version reads"
