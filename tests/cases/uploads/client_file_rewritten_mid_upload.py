"""A client's file is written anew while `submit` reads it. In the control that happens just after
`submit`."""

import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    old, new = (
        b"".join(b"org,example)/%s/%09d%s\n" % (tag, n, b"x" * pad) for n in range(1_500_000))
        for tag, pad in ((b"old", 50), (b"new", 57))
    )
    (path := folder / "keys.cdx").write_bytes(old)
    cluster = LocalCluster(4, memory="256M")
    client = cluster.spawn_for_text("submit", "t", path)

    def bytes_read():
        return int(Path(f"/proc/{client.pid}/io").read_text().split()[1])

    while bytes_read() < 8 << 20:
        time.sleep(0.001)
    client.send_signal(signal.SIGSTOP)  # only to make the moment certain
    time.sleep(0.5)
    if bytes_read() > len(old) - (8 << 20):
        raise RuntimeError("the client was too quick")
    if not control:
        path.write_bytes(new)  # as `crawler > keys.cdx` does
    client.send_signal(signal.SIGCONT)
    said = client.communicate(timeout=200)[0]
    path.write_bytes(new)
    if client.returncode != 0:
        assert not control, "the job failed: " + said.splitlines()[-1]
        return False, "the job failed: " + said.splitlines()[-1]
    table = cluster.must("cat", "t")
    if table in (old, new):
        return False, "the table is one whole version of the file"
    torn = set(table.split(b"\n")) - set(old.split(b"\n")) - set(new.split(b"\n"))
    return (
        True,
        f"committed {table.count(b'/old/')} old keys, {table.count(b'/new/')} "
        f"new ones, and {sorted(torn)} which neither had",
    )
