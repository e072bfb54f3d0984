"""A takedown that the backup has is lifted while a restore waits behind another job. The restore's commit
must add it again. In the control it is lifted before the restore begins."""

import subprocess

from cases.backups._vault import VAULT, cluster_with_vault, in_force
from cases.rig.basics import until
from cases.rig.inputs import url_text


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"a\nb\n")
    c.must("takedown", "add", "t", "--prefix", "a")
    c.must("backup", "t", VAULT + "/t")
    if control:
        c.must("takedown", "lift", "t", 1)
    ahead = subprocess.Popen(c.argv("submit", "t"), stdin=subprocess.PIPE)
    ahead.stdin.write(url_text("ahead", 100_000))
    until(lambda: b"loading" in c.must("job", "list"), "the upload")
    job = c.detach("restore", "t", VAULT + "/t", "--max-shrink", "100")
    if not control:
        c.must("takedown", "lift", "t", 1)
    assert c.json("job", "status", job, "--json")["state"] != "committed"
    ahead.communicate()
    c.must("job", "wait", job)
    keys = c.keys("t")
    return keys != [b"b"], f"the table shows {keys[:3]}; in force {in_force(c, 't')}"
