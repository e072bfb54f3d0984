"""A takedown is lifted while a client uploads an appended night. The table must then have all of the keys
that it hid, or none. The control does the same with `--from-scratch`."""

import signal
import time
from pathlib import Path

from cases.rig.local import LocalCluster


def show(control, by_keys=False):
    for name, count in (("old", 20_000), ("new", 400_000)):
        lines = (f"com,host{n % 10})/{name}/{'x' * 40}/{n}\n" for n in range(count))
        Path(name).write_text("".join(lines))
    c = LocalCluster(3)
    c.must("submit", "t", "old")
    if by_keys:
        both = (Path("old").read_text() + Path("new").read_text()).splitlines(keepends=True)[:40_000]
        Path("keys").write_text("".join(line for line in both if line.startswith("com,host1)")))
    c.must("takedown", "add", "t", *(("--keys", "keys") if by_keys else ("--prefix", "com,host1)")))
    c.must("submit", "t", "old")

    client = c.spawn_for_text("submit", "t", "old", "new", *(["--from-scratch"] if control else []))
    while int(Path(f"/proc/{client.pid}/io").read_text().split()[1]) < 6 << 20:
        time.sleep(0.001)
    client.send_signal(signal.SIGSTOP)  # only to make the moment certain
    c.must("takedown", "lift", "t", 1)
    client.send_signal(signal.SIGCONT)
    said = client.communicate()[0]
    assert client.returncode == 0, said
    table = c.must("cat", "t", "--prefix", "com,host1)")
    counts = table.count(b"/old/"), table.count(b"/new/")
    return counts not in ((0, 38_000 if by_keys else 0), (2_000, 40_000)), (
        f"exit 0; of the lifted host's keys, the table has {counts[0]} of 2000 from the old file, and "
        f"{counts[1]} of 40000 from the new one"
    )
