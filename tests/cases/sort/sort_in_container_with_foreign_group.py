"""`sort -o` in a user namespace, as in a rootless container, over the user's own file whose group lies
outside it. The namespace maps 65,536 ids, as Podman's and Docker's do. The variant `single` maps one id, as
`unshare -r` does, and the file has an ACL. In the control the file has the user's own group."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need, need_program, need_root, shell, until

USER, PROJECT, SUBORDINATE = 1000, 4000, 100000
NOBODY = SUBORDINATE + 65533  # 65534 inside


def become(account):
    return ["setpriv", f"--reuid={account}", f"--regid={account}", "--clear-groups"]


def nobody_reads():
    return subprocess.run([*become(NOBODY), "cat", "f"], cwd="home", capture_output=True).returncode == 0


def show(control, single=False):
    need_root("other accounts")
    need_program("setfacl")
    need(subprocess.call([*become(USER), "unshare", "-U", "true"]) == 0, "user namespaces")
    os.chmod(".", 0o755)
    os.mkdir("home")
    shutil.copy(BINARY, "home/prefixsort")
    (file := Path("home/f")).write_bytes(b"b\na\n")
    group = USER if control else PROJECT
    shell(f"chown {USER}:{USER} home && chmod 755 home && chown {USER}:{group} {file} && chmod 660 {file}")
    if single:
        shell(f"setfacl -m u:{USER}:rw {file}")
    assert not nobody_reads()
    script = "read go; exec ./prefixsort sort -o f f"
    sorter = subprocess.Popen(
        [*become(USER), "unshare", "-U", "sh", "-c", script],
        cwd="home",
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    own = os.readlink("/proc/self/ns/user")
    until(lambda: os.readlink(f"/proc/{sorter.pid}/ns/user") != own, "the namespace")
    for name in ("uid_map", "gid_map"):
        more = "" if single else f"1 {SUBORDINATE} 65536\n"
        Path(f"/proc/{sorter.pid}/{name}").write_text(f"0 {USER} 1\n{more}")
    said = sorter.communicate(b"\n")[1].decode().strip()
    status, leaks = file.stat(), nobody_reads()
    return sorter.returncode != 0 or leaks, (
        f"exit {sorter.returncode} {said}; the group was {group} and is {status.st_gid}, with mode "
        f"{status.st_mode & 0o777:o}; the container's `nobody` {'can now' if leaks else 'cannot'} read it"
    )
