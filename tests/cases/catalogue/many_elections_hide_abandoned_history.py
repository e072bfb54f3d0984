"""All data disks, with etcd's folders on them, have a snapshot of Monday. The cluster changes its leader 34
times, as rolling restarts do, and one machine is backed up by tar. All disks are then rolled back to Monday,
and the cluster commits a table and a takedown. After a power cut that machine gets its backup. In the control
the leader changes 3 times.

A confirmed write survives any one machine that returns from a backup."""

import glob
import time

from cases.rig.basics import AT_END, say, shell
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

    def copy_image(source, target):
        shell(f"umount {c.data} && rm -f {target} && cp --sparse=always {source} {target}")
        mount_image("disks.img", c.data)

    def look():
        return c.tables(), len(c.attempt("cat", "index")[1].splitlines())

    start()
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    c.stop(*NODES)
    copy_image("disks.img", "monday.img")
    start()
    while (status := c.ready())["epoch"] < (5 if control else 37):
        c.stop(leader := int(status["leader"][1:]))
        c.start(leader)
    c.put("mistake", url_lines("m", 10))
    say("the backup is of epoch", status["epoch"])
    c.stop(*NODES)
    shell(f"tar -C {c.data} -cf backup.tar n3")

    copy_image("monday.img", "disks.img")
    start()
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = look()

    c.kill(*NODES)
    shell(f"rm -rf {c.disk(3)[0]} && tar -C {c.data} -xf backup.tar")
    c.start(*NODES)
    c.ready(30, must=False)
    time.sleep(3)
    after = look()
    kept = len(glob.glob(f"{c.data}/n*/later-records"))
    return before != after, (
        f"tables and keys of index: {before} before, and {after} after; {kept} nodes have later-records"
    )
