"""All data disks, with etcd's folders on them, are rolled back to a snapshot of Monday, so nothing shows the
restore. The cluster commits a table and a takedown. Then one machine gets its backup of Tuesday. In the
control that backup is Monday's.

A confirmed write survives any one machine that returns from a backup."""

import glob
import time

from cases.rig.basics import AT_END, shell
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

NODES = range(4)


def show(control):
    c = HostCluster(4, start=False)
    AT_END.callback(shell, f"umount -l {c.data}", check=False)
    make_ext4("disks.img", 1024)
    mount_image("disks.img", c.data)

    def start():
        c.start(*NODES)
        c.ready()

    def back_up(day):
        c.stop(*NODES)
        shell(f"tar -C {c.data} -cf {day}.tar n3")

    def copy_image(source, target):
        shell(f"umount {c.data} && rm -f {target} && cp --sparse=always {source} {target}")
        mount_image("disks.img", c.data)

    def look():
        return c.tables(), len(c.attempt("cat", "index")[1].splitlines())

    start()
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    back_up("monday")
    copy_image("disks.img", "monday.img")
    start()
    for _ in range(3):
        c.stop(c.leader_number())
        start()
    c.put("mistake", url_lines("m", 10))
    back_up("tuesday")

    copy_image("monday.img", "disks.img")
    start()
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = look()

    c.stop(3, kill=True)
    shell(f"rm -rf {c.disk(3)[0]} && tar -C {c.data} -xf {'monday' if control else 'tuesday'}.tar")
    c.start(3)
    time.sleep(8)
    c.ready(20, must=False)
    after = look()
    kept = len(glob.glob(f"{c.data}/n3/later-records"))
    return (
        before != after or (not kept and not control),
        f"tables and keys of index: {before} before, and {after} after; n3 has {kept} later-records",
    )
