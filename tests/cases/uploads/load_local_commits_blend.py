"""A node's file is written anew while `load --local` reads it. In the control that happens just after
`load`. With `submit`, `submit --local` meets the same edit, for comparison."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control, submit=False):
    folder = Path(ROOT)
    old, new = (
        b"".join(b"org,example)/%s/%09d%s\n" % (tag, n, b"x" * pad) for n in range(1_500_000))
        for tag, pad in ((b"old", 50), (b"new", 57))
    )
    (folder / "in").mkdir()
    (path := folder / "in" / "keys.cdx").write_bytes(old)
    cluster = LocalCluster(4, memory="256M", inputs=[folder / "in"])
    node = next(name for name in ("n0", "n1") if name != cluster.leader())
    pid = cluster.pid(node)

    def bytes_read():
        return int(Path(f"/proc/{pid}/io").read_text().split()[1])

    before, verb = bytes_read(), "submit" if submit else "load"
    client = cluster.spawn_for_text(verb, "t", "--local", path, "--nodes", node)
    while bytes_read() < before + (8 << 20) and client.poll() is None:
        time.sleep(0.001)
    os.kill(pid, signal.SIGSTOP)  # for under a second, and only to make the moment certain
    time.sleep(0.3)
    too_late = bytes_read() > before + len(old) - (8 << 20)
    if not control:
        path.write_bytes(new)  # as `crawler > keys.cdx` does
    os.kill(pid, signal.SIGCONT)
    if too_late:
        raise RuntimeError("the node was too quick")
    said = client.communicate(timeout=200)[0].strip()
    print(said)
    path.write_bytes(new)
    if client.returncode != 0:
        assert not control, "it failed: " + said.splitlines()[-1]
        return False, "it failed: " + said.splitlines()[-1]
    if verb == "load":
        cluster.must("submit", "t", "--dataset", "t")
    table = cluster.must("cat", "t")
    if table in (old, new):
        return False, "the table is one whole version of the file"
    torn = set(table.split(b"\n")) - set(old.split(b"\n")) - set(new.split(b"\n"))
    return (
        True,
        f"committed {table.count(b'/old/')} old keys, {table.count(b'/new/')} "
        f"new ones, and {sorted(torn)} which neither had",
    )
