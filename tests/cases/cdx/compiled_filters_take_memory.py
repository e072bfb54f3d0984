"""Readers with the read-only token send 48 CDX queries at once to a node of 64 MiB. Each has 32 short filters
with a counted group, as in `(ab){2000}`. In the control the count is 2. No node may exceed --memory."""

from concurrent.futures import ThreadPoolExecutor

from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=captures(20_000))
    node = c.follower()
    before = c.peak_mib(node)
    filters = f"&filter=!~url:(ab)%7B{2 if control else 2000}%7D" * 32
    path = f"/v1/tables/t/cdx?url=example.org/*&fl=timestamp{filters}"
    with ThreadPoolExecutor(48) as pool:
        statuses = list(pool.map(lambda _: c.ask(node, path, timeout=60)[0], range(48)))
    assert 200 in statuses or set(statuses) == {400}, statuses
    peak = c.peak_mib(node)
    return peak > 64, f"the node's peak went from {before:.0f} to {peak:.0f} MiB; statuses {set(statuses)}"
