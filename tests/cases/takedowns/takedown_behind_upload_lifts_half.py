"""An appended night is queued behind an upload when a takedown is added, which only that upload's job drops.
After the lift, the table must have all of the keys that it hid, or none. In the control, the night is sorted
`--from-scratch`."""

import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    for name, count in (("old", 400_000), ("new", 20_000)):
        lines = (f"com,host{n % 10})/{name}/{'x' * 40}/{n}\n" for n in range(count))
        Path(ROOT, f"night-{name}").write_text("".join(lines))
    c = LocalCluster(3, inputs=[ROOT])
    c.must("submit", "t", stdin=b"key\n")
    client = c.spawn_for_text("submit", "t", f"{ROOT}/night-old")
    while int(Path(f"/proc/{client.pid}/io").read_text().split()[1]) < 6 << 20:
        time.sleep(0.001)
    client.send_signal(signal.SIGSTOP)  # only to make the moment certain
    job = c.detach("submit", "t", "--shared", f"{ROOT}/night-*", *(["--from-scratch"] if control else []))
    c.must("takedown", "add", "t", "--prefix", "com,host1)")
    client.send_signal(signal.SIGCONT)
    said = client.communicate()[0]
    assert client.returncode == 0, said
    c.must("job", "wait", job)
    c.must("takedown", "lift", "t", 1)
    table = c.must("cat", "t", "--prefix", "com,host1)")
    counts = table.count(b"/old/"), table.count(b"/new/")
    return counts not in ((0, 0), (40_000, 2_000)), (
        f"of the lifted host's keys, the table has {counts[0]} of 40000 from the old file, and {counts[1]} "
        "of 2000 from the new one"
    )
