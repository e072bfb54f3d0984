"""A cluster's disks have a snapshot of Monday, taken while all nodes were stopped, and a tar backup of
Tuesday. All disks are rolled back to Monday, and the cluster commits a table and a takedown. Then one machine
loses its disk, and gets its latest backup, which is Tuesday's. In the control Monday is restored by tar.

A confirmed write survives any one machine that returns from a backup."""

import time

from cases.rig.basics import AT_END, ROOT, shell
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

NODES = range(4)


def show(control):
    AT_END.callback(shell, f"umount -l {ROOT}/c/data/n*", check=False)
    c = HostCluster(4, start=False)
    for node in NODES:
        make_ext4(f"{node}.img", 64)
        mount_image(f"{node}.img", c.disk(node)[0])

    def start():
        c.start(*NODES)
        c.ready()

    def back_up(day):
        c.stop(*NODES)
        for node in NODES:
            folder = c.disk(node)[0]
            shell(f"tar -C {folder} -cf {day}{node}.tar .")
            shell(f"umount {folder} && cp {node}.img {day}{node}.img")
            mount_image(f"{node}.img", folder)
        start()

    def put_back(day, node, by_tar):
        folder, etcd = c.disk(node)
        if by_tar:
            shell(f"rm -rf {folder}/* {etcd} && tar -C {folder} -xf {day}{node}.tar")
        else:
            shell(f"rm -rf {etcd} && umount {folder} && rm {node}.img && cp {day}{node}.img {node}.img")
            mount_image(f"{node}.img", folder)

    def look():
        return c.tables(), len(c.attempt("cat", "index")[1].splitlines())

    start()
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    back_up("monday")
    for _ in range(3):
        c.stop(c.leader_number())
        start()
    c.put("mistake", url_lines("m", 10))
    back_up("tuesday")

    c.stop(*NODES)
    for node in NODES:
        put_back("monday", node, by_tar=control)
    start()
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = look()

    c.stop(3, kill=True)
    put_back("tuesday", 3, by_tar=True)
    c.start(3)
    time.sleep(8)
    c.ready(20, must=False)
    after = look()
    return before != after, f"tables and keys of index: {before} before, and {after} after"
