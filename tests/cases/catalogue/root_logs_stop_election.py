"""Nodes run under their own account, on ext4 with its default reserve for root. The disks fill up, and a
daemon of root's then logs 8 MiB more. All nodes are restarted, so the keepers must promise a new leader its
term. The operator then removes tables. In the control, root writes nothing."""

from cases.catalogue.full_disks_stop_restart import OnOwnDisks
from cases.rig.basics import say, shell
from cases.rig.inputs import url_lines


def show(control):
    c = OnOwnDisks()
    names = [f"night-{number}" for number in range(3)]
    for name in names:
        c.put(name, url_lines(name, 2000), "--mirror", "before-commit")
    for top in c.tops:
        c.fill(top)
        if not control:
            shell(f"head -c 8M /dev/zero > {top}/syslog && sync -f {top}")
    for name in names:
        c.stop(0, 1, 2)
        c.start(0, 1, 2)
        c.ready(60, must=False)
        status, _, said = c.attempt("rm", name)
        if status != 0:
            say(c.log(0)[-1500:])
            return True, f"after a restart, rm {name} exits {status}: {said[-300:]}"
    return False, "all were removed"
