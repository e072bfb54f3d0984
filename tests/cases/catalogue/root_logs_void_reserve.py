"""Nodes run under their own account, on ext4 with its default reserve for root. The disks fill up, and a
daemon of root's then logs 8 MiB more, as journald would. Nothing is restarted. The operator removes the
tables one by one. In the control, root writes nothing.

On full disks "`rm` still works, because keepers and etcd members reserve a little space"."""

from cases.catalogue.full_disks_stop_restart import OnOwnDisks
from cases.rig.basics import say, shell
from cases.rig.inputs import url_lines


def show(control):
    c = OnOwnDisks()
    names = [f"night-{number}" for number in range(30)]
    for name in ["index", *names]:
        c.put(name, url_lines(name, 2000), "--mirror", "before-commit")
    for top in c.tops:
        c.fill(top)
        if not control:
            shell(f"head -c 8M /dev/zero > {top}/syslog && sync -f {top}")
    c.must("cat", "index")
    for done, name in enumerate(names):
        status, _, said = c.attempt("rm", name)
        if status != 0:
            say(c.log(0)[-900:], shell(f"ls -l {c.disk(0)[0]}/catalog/reserve {c.disk(0)[1]}/reserve"))
            reads = c.attempt("cat", "index")[0]
            return True, f"after {done} tables, rm exits {status} and cat {reads}: {said[-300:]}"
    return False, "all were removed"
