"""As `rebuilt-first-hosts-serve-empty-catalogue`, but a token is created on the rebuilt hosts, and then the
rest start. So neither side's secrets descend from the other's. The control uses the latest folder.

The rebuilt hosts must stop serving their empty catalogue."""

from cases.catalogue.rebuilt_first_hosts_serve_empty_catalogue import rebuild_first_hosts
from cases.rig.basics import wait


def show(control):
    c, source = rebuild_first_hosts(control)
    if not control:
        c.must("ls", at=source)
        c.must("token", "create", "--allow", "read", at=source)
    c.start(3, 4, 5)

    def is_empty(node):
        status, body, _ = c.ask(node, "/v1/tables", timeout=8)
        return status == 200 and b"index" not in body

    has_stopped = wait(lambda: not any(map(is_empty, range(3))), 60)
    return not has_stopped, f"they {'stop' if has_stopped else 'go on'} serving an empty catalogue"
