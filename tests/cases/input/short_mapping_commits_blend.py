"""A program of the client's own user maps a file on tmpfs, rewrites it and lets go, while the client is
paused in mid-file. In the control, it uses write()."""

import mmap
import signal
import time
from pathlib import Path

from cases.rig.basics import shell, until
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    shell("mkdir memory && mount -t tmpfs memory memory")
    old = url_text("old", 10_000) * 200
    (file := Path("memory/keys")).write_bytes(old)
    c = LocalCluster(4, memory="256M")

    def paused_in_mid_file():
        client = c.spawn_for_text("submit", "t", file)

        def read_bytes():
            return int(Path(f"/proc/{client.pid}/io").read_text().split()[1])

        while client.poll() is None and read_bytes() < 10 << 20:
            pass
        client.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if client.poll() is None and read_bytes() <= len(old) * 0.8:
            return client
        client.send_signal(signal.SIGCONT)
        client.communicate()
        return None

    client = until(paused_in_mid_file, "a pause in mid-file", 300)
    with open(file, "r+b") as opened:
        if control:
            opened.write(old.replace(b"old", b"new"))
        else:
            with mmap.mmap(opened.fileno(), 0) as view:
                view[:] = view[:].replace(b"old", b"new")  # a page that is first written would set the time
    client.send_signal(signal.SIGCONT)
    said = client.communicate(timeout=200)[0]
    if client.returncode != 0:
        return False, "refused: " + said.splitlines()[-1][:200]
    got = c.must("cat", "t")
    counts = got.count(b"/old/"), got.count(b"/new/")
    return all(counts), f"committed {counts[0]} old keys and {counts[1]} new ones"
