"""All nodes see one folder, so n0 reads it for a `--local` job, which then waits for n4. Then all machines
restart, n4 too, and the node n0 starts before its mount is there. In the control, n0 has its mount.

A file that several nodes see must be read once, or the job must fail: no key may be duplicated."""

from pathlib import Path

from cases.rig.basics import ROOT, shell, until
from cases.rig.inputs import url_text, write
from cases.rig.machines import MachineCluster


class Machines(MachineCluster):
    unmounted: tuple[int, ...] = ()

    def node_program(self, machine):
        hide = f'mount --bind {ROOT}/bare {ROOT}/in/shared && exec "$@"'
        prefix = ["unshare", "-m", "sh", "-c", hide, "sh"] if machine in self.unmounted else []
        return prefix + super().node_program(machine)


def show(control):
    shell("mkdir bare")
    write(Path(ROOT, "in", "shared", "keys"), [url_text("a", 1000)])
    c = Machines(5)
    c.kill(4)
    until(lambda: [node for node in c.status().get("nodes", []) if node["state"] == "down"], "n4 to be down")
    job = c.detach("submit", "t", "--local", f"{ROOT}/in/shared/*")
    until(lambda: c.json("job", "status", job, "--json")["done"] == 4, "the first lists")
    c.follow(job, 2)
    c.kill(*range(4))
    c.unmounted = () if control else (0,)
    c.start(*range(5))
    status, _ = c.follow(job, 60)
    if status.get("state") != "committed":
        assert not control, status
        return status.get("state") != "failed", f"{status.get('state')}: {status.get('error')}"
    count = len(c.keys("t"))
    return count != 1000, f"committed {count} keys from 1000 lines"
