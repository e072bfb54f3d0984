"""Another account has a file on tmpfs mapped, and rewrites it once: after some nodes have read their pieces,
and before one that is paused for a moment has. Up to five jobs are tried. In the control, it uses write()."""

import hashlib
import mmap
import os
import signal
import time

from cases.rig.basics import AT_END, ROOT, shell
from cases.rig.hosts import ServiceCluster


def stamped(stamp):
    names = (hashlib.md5(b"%d" % n).hexdigest().encode() for n in range(200_000))
    return b"".join(b"org,example)/%s %d\n" % (name, stamp) for name in names)


def show(control):
    c = ServiceCluster(4)
    shell("mkdir memory && mount -t tmpfs memory memory")
    file = AT_END.enter_context(open(path := ROOT + "/memory/keys", "w+b", buffering=0))
    os.chmod(path, 0o644)
    file.write(stamped(0))
    mapping = AT_END.enter_context(mmap.mmap(file.fileno(), 0))
    mapping[:] = stamped(0)
    for turn in range(1, 6):
        text = stamped(turn)
        paused = 2 if c.ready()["leader"] == "n3" else 3
        c.processes[paused].send_signal(signal.SIGSTOP)
        job = c.spawn_for_text("submit", f"t{turn}", "--shared", path)
        time.sleep(1.5)
        if control:
            os.pwrite(file.fileno(), text, 0)
        else:
            mapping[:] = text
        c.processes[paused].send_signal(signal.SIGCONT)
        print(job.communicate(timeout=120)[0])
        if job.returncode == 0 and len({key[-1] for key in c.keys(f"t{turn}")}) > 1:
            return True, f"job {turn} exited 0, and its table has keys from before and after the rewriting"
    return False, "no table is a blend"
