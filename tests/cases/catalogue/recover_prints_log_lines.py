"""Two of three machines are destroyed. The operator adds two hosts and runs `cluster recover`, which must
speak in sentences. In the control one is destroyed."""

from cases.rig.basics import until
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    lost = (0,) if control else (0, 1)
    c.stop(*lost, kill=True)
    for machine in 3, 4:
        c.must("cluster", "add", c.host(machine))
        c.install(machine)
        c.start(machine)
        until(lambda: '"started"' in c.log(machine), "the new node to start")
    names = ",".join(f"n{machine}" for machine in lost)
    status, _, said = c.attempt("cluster", "recover", "--without", names, "--accept-loss", timeout=200)
    return status != 0 or '{"' in said, f"recover exits {status}: {said[:300]}"
