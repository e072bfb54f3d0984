"""A crawler appends one site's keys to a table, 20 at a time. "A range that grows past 2.5 times the mean is
split", and here each range is one part. In the control, the same keys come in ten appends."""

from cases.copies._keys import keys
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", "--mirror", "before-commit", stdin=keys(1, 70_000))
    lines = keys(2, 24_000, b"7/").splitlines(keepends=True)
    step = 2400 if control else 20
    for at in range(0, len(lines), step):
        status, said, _ = c.ask(0, "/v1/tables/t/append", "POST", b"".join(lines[at:][:step]))
        assert status == 200, said
    sizes = [part["bytes"] for part in c.json("ls", "t", "--json")["parts"]]
    ratio = max(sizes) * len(sizes) / sum(sizes)
    return ratio > 3.5, f"the largest of {len(sizes)} ranges has {ratio:.1f} times the mean"
