"""A node is sent copies. Before they count, it must have read them from its disk, and not just from the page
cache, which has even what the disk has lost. In the control, the case reads them itself."""

import os
from pathlib import Path

from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.give_own_disk("n2")
    device = os.stat(c.dir("n2")).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def bytes_read():
        return 512 * int(counters.read_text().split()[2])

    before = bytes_read()
    c.must("load", "d", url_file("in", "40M"))
    chunks = c.files("n2", "chunk-*")
    for path in chunks if control else []:
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            file.read()
    read, stored = bytes_read() - before, sum(map(os.path.getsize, chunks))
    assert stored > 1 << 20
    return read < stored, f"it has stored {stored} bytes of copies, and read {read} from its disk"
