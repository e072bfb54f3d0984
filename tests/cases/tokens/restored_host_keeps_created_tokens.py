"""The hosts' cluster folders are read-only. One node after the other is stopped, and starts on a copy of its
data folder, as when disks are exchanged. In the control they only restart.

The others know the list of tokens each time, so a created token must stay valid."""

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()
    token = c.must("token", "create", "--allow", "read").decode().strip()
    for machine in ALL:
        c.stop(machine)
        if not control:
            folder = c.disk(machine)[0]
            shell(f"cp -a {folder} {folder}.new && rm -r {folder} && mv {folder}.new {folder}")
        c.start(machine)
        c.ready()
    statuses = c.http_statuses(token)
    return set(statuses.values()) != {200}, f"the token gets {statuses}"
