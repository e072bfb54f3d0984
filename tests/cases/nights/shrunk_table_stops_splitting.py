"""Seven merges remove seven eighths of a table's keys, evenly, and twelve then add keys by date. "A range
that grows past 2.5 times the mean is split", and here each range is one part. In the control, the table
starts with only the keys that stay."""

from cases.copies._keys import keys
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    lines = keys(0, 256_000).splitlines(keepends=True)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"".join(lines[7::8] if control else lines))
    for eighth in range(0 if control else 7):
        c.must("merge", "t", "/dev/null", "--remove", write("gone", lines[eighth::8]))
    for night in range(1, 13):
        c.must("merge", "t", stdin=keys(night, 1800, b"z/2027-01-%02d/" % night))
    sizes = [part["bytes"] for part in c.json("ls", "t", "--json")["parts"]]
    ratio = max(sizes) * len(sizes) / sum(sizes)
    return ratio > 3.5, f"the largest of {len(sizes)} ranges has {ratio:.1f} times the mean"
