"""With no fault, `total_bytes` less `etcd_bytes` is more than all that crossed between the nodes."""

import time

from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.wire import BridgeWire


def show(control):
    c = MachineCluster(4, memory="256M")
    wire = BridgeWire()
    keys = url_keys("8M", 1)
    count = 4 if control else 3000
    files = [c.write(f"{i:04}", keys[i::count]) for i in range(count)]
    time.sleep(2)
    before = wire.left()
    job = c.detach("submit", "index", *files)
    c.must("job", "wait", job, "--mirrored")
    time.sleep(2)
    told = c.report(job)
    time.sleep(1)
    carried = wire.left() - before  # a longer time than the job's, so with more heartbeats
    said = told["total_bytes"] - told["etcd_bytes"]
    print({name: told[name] for name in ("bytes", "etcd_bytes", "unknown", "crashed")})
    return (
        said > carried,
        f"{count} files: the report says {said:,}; the kernel "
        f"carried at most {carried:,} ({said - carried:+,})",
    )
