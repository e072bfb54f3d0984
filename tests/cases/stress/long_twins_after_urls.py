"""A first night's input starts with URLs, so it is dealt into buckets. Keys of 1 MiB follow, which differ
only in their last bytes, so each bucket's bound is as long.

No node exceeds `--memory`, and the table is right."""

import hashlib
from pathlib import Path
from random import Random

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    c, dice = LocalCluster(3, memory="64M", timeout=600), Random(1)
    stem = b"~" + dice.randbytes((1 << 20) - 10).replace(b"\n", b"\r")
    ends = [b"%08x\n" % dice.getrandbits(32) for _ in range(0 if control else 400)]
    urls = url_text("k", 60_000)
    with Path(c.inputs, "n0").open("wb") as file:
        file.write(urls)
        file.writelines(stem + end for end in ends)
    c.must("submit", "t", "--local", Path(c.inputs, "{node}"), "--nodes", "n0")
    peaks, wanted = c.peaks(), hashlib.md5(b"".join(sorted(urls.splitlines(True))))
    for end in sorted(ends):
        wanted.update(stem + end)
    is_right = c.digest("t") == wanted.hexdigest()
    return max(peaks.values()) > 64 or not is_right, f"the nodes' peaks are {peaks} MiB; right: {is_right}"
