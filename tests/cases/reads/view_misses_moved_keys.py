"""A key is merged into a view's first table, and then removed from its second. Meanwhile slow clients read
the view, so that some open the first table before that, and the second after. Each must print the key. In the
control, nothing moves."""

import subprocess
import time
from typing import Any

from cases.rig.basics import need_program
from cases.rig.local import LocalCluster


def show(control):
    need_program("strace")
    c = LocalCluster(3)
    c.must("submit", "a", "/dev/null")
    c.must("submit", "b", stdin=b"key\n")
    c.must("view", "create", "v", "a", "b")
    calls = "sendto,sendmsg"
    slowly = ["strace", "-f", "-o/dev/null", f"-etrace={calls}", f"-einject={calls}:delay_enter=600000"]
    readers: list[Any] = []
    while not readers or readers[0].poll() is None:
        readers.append(subprocess.Popen([*slowly, *c.argv("cat", "v")], stdout=subprocess.PIPE))
        time.sleep(0.5)
    if not control:
        c.must("merge", "a", stdin=b"key\n")
        c.must("submit", "b", "/dev/null", "--allow-empty")
    printed = [(reader.communicate(timeout=120)[0], reader.returncode) for reader in readers]
    whole, short = printed.count((b"key\n", 0)), printed.count((b"", 0))
    assert whole > len(printed) / 2, f"most reads failed: {printed}"
    return short > 0, f"{short} of {len(printed)} reads lack the key"
