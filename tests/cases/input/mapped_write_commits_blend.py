"""A file on tmpfs is rewritten from front to back through a memory mapping, again and again, while a job
reads it. Pass N stamps every line with N, so the file never holds more than two stamps, and those are
neighbours. In the control, the same passes by write(). `local`: the job uses --local."""

import collections
import hashlib
import mmap
import os
import time
from pathlib import Path

from cases.rig.basics import AT_END, ROOT, shell
from cases.rig.local import LocalCluster

LINES, WIDTH = 1_000_000, 48


def show(control, local=False):
    folder = Path(ROOT)
    memory = folder / "memory"
    shell(f"mkdir {memory} && mount -t tmpfs memory {memory}")
    cluster = LocalCluster(4, memory="256M", inputs=[memory])
    text = bytearray(
        b"".join(b"org,example)/%s 0\n" % hashlib.md5(b"%d" % n).hexdigest().encode() for n in range(LINES))
    )
    file = AT_END.enter_context(open(memory / "keys", "w+b", buffering=0))
    file.write(text)
    mapping = AT_END.enter_context(mmap.mmap(file.fileno(), 0))
    mapping[:] = text
    time.sleep(1)
    kind = ["--local", memory / "keys", "--nodes", "n1"] if local else ["--shared", memory / "keys"]
    job, stamp = cluster.spawn_for_text("submit", "t", *kind), 0
    while job.poll() is None and stamp < 70:
        stamp += 1
        text[WIDTH - 2 :: WIDTH] = bytes([48 + stamp]) * LINES
        if control:
            os.pwrite(file.fileno(), text, 0)
        else:
            mapping[:] = text
        time.sleep(0.02)
    said = job.communicate(timeout=120)[0].strip()
    if job.returncode != 0:
        if "keys" not in said:
            raise RuntimeError(said)
        return False, f"refused: {said.splitlines()[-1]}"
    stamps = collections.Counter(key[-1] - 48 for key in cluster.must("cat", "t").split(b"\n")[:-1])
    if len(stamps) == 1:
        return False, f"the table is one pass: {stamps}"
    return (
        True,
        f"exit 0, and the table has keys of {len(stamps)} of "
        f"{stamp + 1} passes: {dict(sorted(stamps.items()))}",
    )
