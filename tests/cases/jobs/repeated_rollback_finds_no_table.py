"""The reply to a `rollback` is lost, and the table is removed before the command's own retry. Readers have
seen the rollback, so it must not be reported as refused. In the control the table stays."""

from cases.jobs.rm_or_rollback_acts_twice import with_lost_reply
from cases.rig.machines import MachineCluster, plug_in


def show(control):
    c = MachineCluster(4)
    plug_in("client", "portc", "10.55.0.99")
    for version in b"12":
        c.must("submit", "t", stdin=b"%c\n" % version)
    status, said = with_lost_reply(
        c, ["rollback", "t"], lambda: c.must("cat", "t") == b"1\n", lambda: control or c.must("rm", "t")
    )
    return status != 0, f"the rollback exits {status}: {said}"
