"""The cluster's folder is copied to each host, the nodes are started, and a table is committed. Then all
hosts lose power, before their kernels have written the copies out. In the control the operator ran `sync`.

A commit survives a power cut everywhere."""

from cases.rig.basics import shell
from cases.rig.disks import make_ext4, mount_image, shut_down_filesystem
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3, start=False)
    for host in range(3):
        make_ext4(f"etc{host}.img", 16)
        mount_image(f"etc{host}.img", c.etc(host))
        shell(f"cp -a {c.admin}/. {c.etc(host)}" + f" && sync -f {c.etc(host)}" * control)
    c.start(*range(3))
    c.ready()
    c.put("index", [b"a\n"])
    for host in range(3):
        shut_down_filesystem(c.etc(host))
    c.kill(*range(3))
    c.stop(*range(3))
    for host in range(3):
        shell(f"umount -l {c.etc(host)} && cp etc{host}.img after{host}.img")
        mount_image(f"after{host}.img", c.etc(host))
    c.start(*range(3))
    status, out, said = c.attempt("cat", "index")
    return out != b"a\n", f"cat exits {status}: {said[-150:]}; n0 last said {c.log(0)[-200:]}"
