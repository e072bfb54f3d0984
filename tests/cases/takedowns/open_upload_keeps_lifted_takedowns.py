"""While one upload from a pipe is open, a table's block list is replaced again and again: the new takedown is
added, and the old one is lifted. At most two are in force, within 1/64 of --memory, and the upload builds on
none. So each must be accepted, and the upload and other tables' jobs must commit. In the control, the upload
is for another table. With `killed`, its client has been killed over 30 s before."""

import os
import subprocess
import time

from cases.rig.basics import ROOT, until
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control, killed=False):
    c = LocalCluster(3, memory="64M", inputs=[ROOT])
    c.must("submit", "t", stdin=b"a\n")
    upload = c.spawn("submit", "elsewhere" if control else "t", stdin=subprocess.PIPE)
    until(lambda: any(job["state"] == "loading" for job in c.json("job", "list", "--json")["jobs"]))
    if killed:
        upload.kill()
        time.sleep(35)
    for number in range(1, 31):
        listed = write_keys("listed", [os.urandom(50).hex().encode() for _ in range(3500)])
        status, _, said = c.attempt("takedown", "add", "t", "--keys", listed)
        if status != 0:
            break
        if number > 1:
            c.must("takedown", "lift", "t", number - 1)
    else:
        return False, "30 takedowns were accepted"
    other = c.attempt("submit", "other", "--shared", write_keys(ROOT + "/night", [b"a"]))[0]
    if not killed:
        upload.communicate(b"b\n")
    return True, (
        f"with one takedown in force, number {number} is refused: {said[:130]}; another table's job exits "
        f"{other}, and the upload {upload.returncode}"
    )
