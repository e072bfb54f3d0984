"""Keys are removed, and `backup --from-scratch --keep 1` clears them from the place. Then the place's disk
loses power. In the control it is unmounted in good order."""

import os
from pathlib import Path

from cases.catalogue._power import unmount
from cases.rig.basics import ROOT
from cases.rig.disks import mount_ext4, mount_image, shut_down_filesystem
from cases.rig.local import LocalCluster


def show(control):
    mount_ext4(vault := f"{ROOT}/vault", 64)
    place = f"{vault}/t"
    c = LocalCluster(3, inputs=[vault], outputs=[vault])
    keys = b"".join(b"org,%s)/%d\n" % (site, n) for site in (b"public", b"secret") for n in range(1000))
    c.must("submit", "t", "--mirror", "before-commit", stdin=keys)
    c.must("backup", "t", place)
    first = set(os.listdir(f"{place}/files"))
    c.must("merge", "t", "--remove-prefix", "org,secret)", "/dev/null")
    c.must("backup", "t", place, "--from-scratch", "--keep", "1")
    cleared = first - set(os.listdir(f"{place}/files"))
    assert cleared, "the second backup cleared nothing"
    if not control:
        shut_down_filesystem(vault)
    unmount(vault)
    mount_image("disk-vault.img", vault)
    back = cleared & set(os.listdir(f"{place}/files"))
    listed = [one["backup"] for one in c.json("backup", "list", place, "--json")["backups"]]
    for path in Path(place).glob("index-2*"):  # to show what those files hold
        path.unlink()
    c.attempt("restore", "old", place)
    secrets = c.attempt("cat", "old")[1].count(b"secret")
    return bool(back), (
        f"`backup list` shows {listed}; {len(back)} of {len(cleared)} cleared files are back, "
        f"and {secrets} removed keys can be read from them"
    )
