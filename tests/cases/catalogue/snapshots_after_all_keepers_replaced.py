"""As `restore-after-all-keepers-replaced`, but the disks return to snapshots, so the old keepers look sound.
In the control, one old host stays a keeper."""

from cases.rig.basics import AT_END, shell
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3, start=False)
    AT_END.callback(shell, f"umount -l {c.data}", check=False)
    make_ext4("disks.img", 2048)
    mount_image("disks.img", c.data)

    def copy_image(source, target, nodes):
        c.stop(*nodes)
        shell(f"umount {c.data} && rm -f {target} && cp --sparse=always {source} {target}")
        mount_image("disks.img", c.data)

    c.start(0, 1, 2)
    c.ready()
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"key\n")
    copy_image("disks.img", "snapshot.img", range(3))
    c.start(0, 1, 2)
    c.ready()
    for machine in 3, 4, 5:
        c.must("cluster", "add", c.host(machine))
        c.start(machine)
        c.ready()
    for name in ["n0", "n1"] if control else ["n0", "n1", "n2"]:
        c.must("cluster", "drain", name, "--retire")
        c.must("cluster", "replace", name)
    copy_image("snapshot.img", "disks.img", range(6))
    shell(f"rm -rf {c.data}/etcd-*")
    c.start(*range(6))
    status, out, said = c.attempt("cat", "t")
    return out != b"key\n", f"cat exits {status}: {said[-300:]}"
