"""Runs the manual's `sort -m index.cdx today.cdx -o index.cdx`. Just after it has exited with 0, the index's
disk loses power. Output that replaces an input is synced, so the index must have today's lines.

In the control, the user syncs the folder first.
"""

import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import shell
from cases.rig.disks import mount_ext4, mount_image, shut_down_filesystem


def show(control):
    mount_ext4("data", 32)
    index = Path("data/index.cdx")
    index.write_bytes(b"a\nc\n")
    Path("today.cdx").write_bytes(b"b\n")
    shell("sync -f data")
    subprocess.run([BINARY, "sort", "-m", "-u", index, "today.cdx", "-o", index], check=True)
    if control:
        shell("sync data")
    shut_down_filesystem("data")
    shell("umount data")
    mount_image("disk-data.img", "data")
    return index.read_bytes() != b"a\nb\nc\n", f"after the power cut, the index has {index.read_bytes()!r}"
