"""n0 is down during a rotation, and is given a copy of the new folder. After `--finish`, a copy from before
the rotation is put back on its host, and it restarts. In the control it had fetched the new secrets itself.

A host's folder is only a cache, so n0 goes on with the agreed secrets."""

import shutil

from cases.rig.basics import wait
from cases.rig.client import token_in
from cases.rig.hosts import HostCluster


def restart_on_old_copy(c, machine, copy):
    """Returns the case's verdict."""
    c.stop(machine)
    shutil.rmtree(c.etc(machine))
    shutil.copytree(copy, c.etc(machine))
    c.start(machine)
    wait(lambda: c.ask(machine, "/v1/tables")[0] == 200, 20)
    seen = [c.ask(machine, "/v1/tables", token=token, timeout=5)[0] for token in (token_in(copy), c.token)]
    return seen != [401, 200], f"the ended token and the new one get {seen} from n{machine}"


def show(control):
    c = HostCluster(3)
    copy = c.client("copy")
    c.stop(0)
    c.must("cluster", "rotate")
    if not control:
        c.install(0)
    c.start(0)
    c.ready()
    c.must("cluster", "rotate", "--finish")
    return restart_on_old_copy(c, 0, copy)
