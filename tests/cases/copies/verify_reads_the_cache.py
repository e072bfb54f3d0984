"""A sector of a stored file goes bad below the file system, while the file is in the page cache."""

import fcntl
import os
import struct

from cases.rig.basics import ROOT, wait
from cases.rig.disks import mount_ext4
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster, has_two_copies_of_all

FIBMAP = 1
BLOCK_BYTES = 4096


def show(control):
    c = LocalCluster(4)
    c.give_own_disk("n3", lambda folder: mount_ext4(folder, options=f"-m 0 -b {BLOCK_BYTES}"))
    url_file("in", "20M")
    c.must("submit", "t", "--shared", f"{ROOT}/in", "--mirror", "before-commit")
    assert wait(has_two_copies_of_all, 20)
    c.must("verify", "t")
    path = max(c.files("n3", "segment-*"), key=os.path.getsize)
    with open(path, "rb") as file, open("disk-n3.img", "r+b") as image:
        file.read()
        (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 1)))
        assert os.pread(image.fileno(), 512, block * BLOCK_BYTES) == os.pread(file.fileno(), 512, BLOCK_BYTES)
        os.pwrite(image.fileno(), bytes(512), block * BLOCK_BYTES)
        if control:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    status = c.attempt("verify", "t")[0]
    noticed = bool(c.log_lines("n3", "file_damaged"))
    return status != 1 or not noticed, f"verify exits {status}; the node has set the file aside: {noticed}"
