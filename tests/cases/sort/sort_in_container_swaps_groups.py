"""`sort -o f f` in a container with a user namespace, as rootless podman gives. The file is the account's
own, with mode 640 and a group of the host, `secret`. Its folder is set-group-id, with another group of the
host, `staff`. A member of `staff` cannot read the file, and must not be able to afterwards. In the control,
the container maps both groups. Variant `nogroup`: a plain folder, and the account's group is `nogroup`."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need, need_root, until

BASE = 100000
OWNER, STRANGER = BASE + 1001, BASE + 1002


def show(control, nogroup=False):
    need_root("other accounts")
    need(subprocess.call(["unshare", "-U", "true"]) == 0, "user namespaces")
    secret, staff = (BASE + 4000, BASE + 4001) if control else (4000, 4001)
    own_group = BASE + 65534 if nogroup else OWNER
    os.chmod(".", 0o755)
    os.mkdir("home")
    shutil.copy(BINARY, "home/prefixsort")
    os.chown("home", OWNER, staff)
    os.chmod("home", 0o755 if nogroup else 0o2775)
    (file := Path("home/f")).write_bytes(b"b\na\n")
    os.chown(file, OWNER, secret)
    file.chmod(0o640)

    def stranger_reads():
        become = [f"--reuid={STRANGER}", f"--regid={own_group if nogroup else staff}", "--clear-groups"]
        return subprocess.run(["setpriv", *become, "cat", "f"], cwd="home", capture_output=True).stdout

    assert not stranger_reads()
    become = ["setpriv", f"--reuid={OWNER}", f"--regid={own_group}", f"--groups={secret},{staff}"]
    words = [*become, "unshare", "-U", "sh", "-c", "read go; ./prefixsort sort -T . -o f f"]
    sorter = subprocess.Popen(words, cwd="home", stdin=subprocess.PIPE)
    own = os.readlink("/proc/self/ns/user")
    until(lambda: os.readlink(f"/proc/{sorter.pid}/ns/user") != own, "the namespace")
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{sorter.pid}/{name}").write_text(f"0 {BASE} 65536\n")
    sorter.communicate(b"\n")
    assert sorter.returncode == 0 and file.read_bytes() == b"a\nb\n"
    now, read = file.stat(), stranger_reads()
    seen = f"group {secret} is now {now.st_gid}, and mode 640 is {now.st_mode & 0o777:o}"
    return bool(read), f"exit 0; {seen}; a stranger reads {read!r}"
