"""The rest of sent-delta-not-read-back: a first night's owner counts its own segments as copies without
reading them from its disk, so a lost write goes unseen. In the control, the case reads the files itself."""

import os
from pathlib import Path

from cases.copies._keys import keys
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.give_own_disk("n2")
    device = os.stat(c.dir("n2")).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def bytes_read():
        return 512 * int(counters.read_text().split()[2])

    Path("in").write_bytes(keys(1, 400_000))
    before = bytes_read()
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "never")
    segments, recovery = c.files("n2", "segment-*"), c.files("n2", "spare-*")
    for path in segments if control else []:
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            file.read()
    read = bytes_read() - before
    own, sent = (sum(map(os.path.getsize, paths)) for paths in (segments, recovery))
    assert own > 1 << 20 and not c.table("t")["at_risk"]
    return read < 0.9 * (own + sent), f"n2 made {own} bytes of segments, was sent {sent}, and read {read}"
