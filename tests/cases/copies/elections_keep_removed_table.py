"""A table is removed while a reader has it open, and that reader then ends. The leader is restarted gently
every 20 s, as in a rolling restart that follows it. The space must be "freed once nobody has read it for 30
s". In the control a follower is restarted."""

import time

from cases.copies._keys import keys
from cases.rig.local import LocalCluster, copies


def show(control):
    c = LocalCluster(4)
    c.must("submit", "t", "--mirror", "before-commit", stdin=keys(1, 40_000))
    reader = c.spawn("cat", "t")
    reader.stdout.read(1)
    c.must("rm", "t")
    reader.kill()
    began = time.time()
    while time.time() < began + 90 and copies():
        c.restart_gently(f"n{c.follower()}" if control else c.leader())
        time.sleep(20)
    return bool(copies()), f"{len(copies())} files are left {time.time() - began:.0f} s after the last read"
