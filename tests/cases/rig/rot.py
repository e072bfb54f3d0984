"""Damage below the file system, which changes no inode."""

import os

from cases.rig.basics import shell
from cases.rig.local import node_of

BLOCK = 1024


def rot(path):
    """Flips a bit of a stored file in the image of its node's own disk. The page cache stays sound."""
    node, before = node_of(path), os.stat(path)
    shell(f"sync -f {path}")
    with open(path, "rb") as file:
        file.seek(before.st_size // 2 // BLOCK * BLOCK)
        sound = file.read(BLOCK)
    with open(f"disk-{node}.img", "r+b") as image:
        blocks = iter(lambda: image.read(BLOCK), b"")
        places = [at * BLOCK for at, block in enumerate(blocks) if block == sound]
        for place in places:
            os.pwrite(image.fileno(), bytes([sound[0] ^ 4]), place)
    assert places and os.stat(path).st_ctime_ns == before.st_ctime_ns
