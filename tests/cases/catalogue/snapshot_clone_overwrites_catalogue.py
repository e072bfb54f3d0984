"""A second cluster is made on new hosts from a backup that consists of disk snapshots, taken while all nodes
were stopped. The first cluster then commits a table and a takedown. One disk of the second is later mounted
on a node of the first, by mistake. In the control the second cluster's disks get the backup file by file.

A keeper that starts on a folder of a cluster that was made from this one's backup counts as an emptied disk,
and no one machine's disk can undo a confirmed write."""

import glob
import time

from cases.rig.basics import AT_END, ROOT, shell
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

NODES = range(4)


def attach(c, node, image):
    mount_image(image, c.disk(node)[0])


def show(control):
    AT_END.callback(shell, f"umount -l {ROOT}/*/data/n*", check=False)
    real = HostCluster(4, name="real", start=False)
    for node in NODES:
        make_ext4(f"real{node}.img", 64)
        attach(real, node, f"real{node}.img")
    real.start(*NODES)
    real.ready()
    real.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    real.stop(*NODES)

    other = HostCluster(4, name="other", start=False)
    for node in NODES:
        if control:
            make_ext4(f"other{node}.img", 64)
            attach(other, node, f"other{node}.img")
            shell(f"cp -a {real.disk(node)[0]}/. {other.disk(node)[0]}")
        else:
            shell(f"umount {real.disk(node)[0]} && cp --sparse=always real{node}.img other{node}.img")
            attach(real, node, f"real{node}.img")
            attach(other, node, f"other{node}.img")
    real.start(*NODES)
    real.ready()
    other.start(*NODES)
    while other.ready()["epoch"] <= real.ready()["epoch"] + 1:  # it is restarted now and then
        other.stop(leader := other.leader_number())
        other.start(leader)
    other.put("scratch", url_lines("s", 10))
    other.stop(*NODES)

    real.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    real.must("takedown", "add", "index", "--prefix", "org,k0")

    def restart_on(image):
        real.stop(0)
        shell(f"umount {real.disk(0)[0]}")
        attach(real, 0, image)
        real.start(0)
        time.sleep(8)
        real.ready(20, must=False)
        return look()

    def look():
        return real.tables(), len(real.attempt("cat", "index")[1].splitlines())

    before = look()
    shell(f"umount {other.disk(0)[0]}")
    during, after = restart_on("other0.img"), restart_on("real0.img")
    kept = len(glob.glob(f"{real.data}/n*/later-records"))
    return not before == during == after, (
        f"tables and keys of index: {before} before, {during} with the wrong disk, {after} with the right "
        f"one back; {kept} nodes have later-records"
    )
