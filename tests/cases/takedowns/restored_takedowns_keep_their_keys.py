"""After a backup of the whole cluster, a long list of keys is taken down, one takedown is added to a view,
and one is added and lifted. The backup is restored twice, with a further takedown in between. In the control
the takedowns come before the backup.

Each that is in force hides its keys afterwards, and can be lifted."""

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines, write


def show(control):
    c = HostCluster(4)
    listed = url_lines("listed", 20_000)

    def while_stopped(command):
        c.stop(*range(4))
        shell(command)
        c.start(*range(4))
        c.ready()

    def take_down():
        c.must("takedown", "add", "t", "--prefix", "lifted")
        c.must("takedown", "lift", "t", 2)
        c.must("takedown", "add", "t", "--keys", write("listed", listed))
        c.must("takedown", "add", "all", "--prefix", "viewed")

    c.put("t", listed + [b"early\n", b"kept\n", b"late\n", b"lifted\n", b"viewed\n"])
    c.must("view", "create", "all", "t")
    c.must("takedown", "add", "t", "--prefix", "early")
    if control:
        take_down()
    while_stopped(f"tar -SPcf backup.tar {c.data}/n?")
    if not control:
        take_down()
    restore = f"rm -rf {c.data}/* && tar -Pxf backup.tar"
    while_stopped(restore)
    seen = [c.must("cat", "t")]
    c.must("takedown", "add", "t", "--prefix", "late")
    while_stopped("true" if control else restore)
    seen.append(c.must("cat", "all"))
    if seen != [b"kept\nlate\nlifted\n", b"kept\nlifted\n"]:
        return True, f"the restores give {[keys[-60:] for keys in seen]}"
    c.must("takedown", "lift", "t", 3)
    while_stopped("true")
    is_back = c.must("cat", "t") == sorted_lines(listed + [b"kept\n", b"lifted\n"])
    return not is_back, f"after a lift and a restart the listed keys are {'back' if is_back else 'missing'}"
