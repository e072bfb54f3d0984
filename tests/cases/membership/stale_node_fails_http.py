"""A host is added while n0 is down. n0 returns with its settings' disk full, so it cannot store the new
cluster file. The added host comes to lead, and n0 is asked for a table over HTTP. In the control the disk has
room.

With one machine at fault, reads succeed, and every node serves them."""

from cases.membership.stale_node_under_added_leader import let_added_host_lead
from cases.rig.disks import fill_up


def show(control):
    c, _, _ = let_added_host_lead(lambda folder: control or fill_up(folder))
    c.put("index", [b"b\n", b"a\n"])
    status, body, _ = c.ask(0, "/v1/tables/index/keys", timeout=70)
    return (status, body) != (200, b"a\nb\n"), f"n0 answers {status}: {body[:200]!r}"
