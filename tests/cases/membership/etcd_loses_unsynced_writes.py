"""The power fails everywhere while tables and takedowns are being written, and etcd's disks lose all that was
not synced. Then it fails again, and those disks also lose what was: each is as it was at another moment of
the last seconds. No confirmed write may be lost. In the control the processes are only killed."""

import itertools
import threading

from cases.rig.basics import AT_END, shell, until
from cases.rig.disks import make_ext4, mount_image, shut_down_filesystem
from cases.rig.hosts import HostCluster

NODES, MEMBERS = range(4), range(3)


def show(control):
    c = HostCluster(len(NODES), start=False)
    folders = [c.disk(member)[1] for member in MEMBERS]
    AT_END.callback(shell, f"umount -l {' '.join(folders)}", check=False)
    for member in MEMBERS:
        make_ext4(f"etcd{member}.img", 400)
        mount_image(f"etcd{member}.img", folders[member])
    c.start(*NODES)
    c.ready()
    keys = [b"%04d" % number for number in range(2000)]
    c.put("index", [key + b"\n" for key in keys], "--mirror", "before-commit")
    numbers, tables, hidden = itertools.count(), set(), set()

    def write(has_failed):
        while not has_failed.is_set():
            number = next(numbers)
            if c.attempt("takedown", "add", "index", "--prefix", f"{number:04}", timeout=5)[0] == 0:
                hidden.add(keys[number])
            if c.attempt("submit", f"t{number}", stdin=b"key\n", timeout=5)[0] == 0:
                tables.add(f"t{number}")

    for loses_synced in (False, True):
        has_failed = threading.Event()
        writer = threading.Thread(target=write, args=[has_failed])
        writer.start()
        for member in MEMBERS:
            shell(f"fsfreeze -f {folders[member]}")
            shell(f"cp --sparse=always etcd{member}.img earlier{member}.img; fsfreeze -u {folders[member]}")
            wanted = len(tables) + 3
            until(lambda: len(tables) >= wanted, "more writes")
        c.stop(*NODES, kill=True)
        has_failed.set()
        writer.join()
        for member in [] if control else MEMBERS:
            shut_down_filesystem(folders[member])
            shell(f"umount {folders[member]}")
            if loses_synced:
                shell(f"mv earlier{member}.img etcd{member}.img")
            mount_image(f"etcd{member}.img", folders[member])
        c.start(*NODES)
        c.ready(120)
        lost = sorted(tables - set(c.tables())) + sorted(hidden & set(c.keys("index")))
        if lost:
            return True, f"these tables and takedowns were lost: {lost}"
    return False, f"{len(tables)} tables and {len(hidden)} takedowns were kept"
