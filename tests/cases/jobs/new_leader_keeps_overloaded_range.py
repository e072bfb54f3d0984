"""A first night is planned while one of six nodes cannot read its file, whose keys all lie behind the
others'. The leader then hands over, and the file is read. Its keys must be spread over several ranges, as
they are in the control, which keeps its leader."""

import os
import time

from cases.rig.basics import ROOT, need_luck, until, wait
from cases.rig.disks import Mount
from cases.rig.inputs import digest_of, url_file, url_keys, write_keys
from cases.rig.local import LocalCluster, copies

NODES = 6
LATE = "n5"


def bytes_read(pid):
    with open(f"/proc/{pid}/io") as counts:
        return int(counts.read().split()[1])


def show(control, restarts=False):
    for node in range(NODES):
        os.makedirs(f"in/n{node}")
    files = [url_file(f"in/n{node}/keys", "20M", node) for node in range(NODES - 1)]
    files.append(write_keys("late/keys", [b"~" + key for key in url_keys("20M", NODES)]))
    mount = Mount("late", f"in/{LATE}")
    c = LocalCluster(NODES, inputs=[ROOT + "/in"])
    leader = c.leader()
    need_luck(leader != LATE, "the late node leads")

    before = bytes_read(mount.process.pid)
    client = c.spawn("submit", "t", "--local", ROOT + "/in/{node}/keys", "--mirror", "never")
    wait(lambda: bytes_read(mount.process.pid) > before + (256 << 10), 30, 0.0005)
    mount.hang()
    need_luck(bytes_read(mount.process.pid) < before + (16 << 20), "the file was read too soon")
    job = c.json("job", "list", "--json")["jobs"][0]["job"]
    until(lambda: "goes on with the plan" in c.log(leader), "an early plan")
    time.sleep(1)
    if not control:
        if restarts:
            c.kill(*(name for name in c.pids() if name != LATE))
            c.start_all()
            need_luck(c.leader() != LATE, "the node that kept running leads")
        else:
            c.restart_gently(leader)
        time.sleep(2)
    mount.resume()
    assert client.wait(100) == 0 and c.digest("t") == digest_of(*files)

    sizes = [os.path.getsize(paths[0]) for paths in copies(job=job).values()]
    times = max(sizes) * len(sizes) / sum(sizes)
    return times > 4, f"the largest of {len(sizes)} ranges has {times:.1f} times the mean"
