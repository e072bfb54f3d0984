"""`sort -o f f` by the account `nobody` (65534) of a container with a user namespace, as `podman run --user
nobody` or distroless images give. The file is that account's own, has its own group and mode 664 or 640, and
all ids are mapped. In the control the account is 1001."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need, need_root, until

BASE = 100000


def show(control):
    need_root("other accounts")
    need(subprocess.call(["unshare", "-U", "true"]) == 0, "user namespaces")
    account = 1001 if control else 65534
    os.chmod(".", 0o755)
    os.mkdir("home")
    shutil.copy(BINARY, "home/prefixsort")
    os.chown("home", BASE + account, BASE + account)
    modes = {"f": 0o640, "g": 0o664}
    for name, mode in modes.items():
        (file := Path("home", name)).write_bytes(b"b\na\n")
        os.chown(file, BASE + account, BASE + account)
        file.chmod(mode)
    become = ["setpriv", f"--reuid={BASE + account}", f"--regid={BASE + account}", "--clear-groups"]
    script = "read go; ./prefixsort sort -T . -o f f && ./prefixsort sort -T . -o g g"
    words = [*become, "unshare", "-U", "sh", "-c", script]
    sorter = subprocess.Popen(words, cwd="home", stdin=subprocess.PIPE)
    own = os.readlink("/proc/self/ns/user")
    until(lambda: os.readlink(f"/proc/{sorter.pid}/ns/user") != own, "the namespace")
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{sorter.pid}/{name}").write_text(f"0 {BASE} 65536\n")
    sorter.communicate(b"\n")
    assert sorter.returncode == 0 and Path("home/f").read_bytes() == b"a\nb\n"
    after = {name: Path("home", name).stat().st_mode & 0o777 for name in modes}
    seen = ", ".join(f"mode {modes[one]:o} is now {after[one]:o}" for one in modes)
    return after != modes, f"exit 0; {seen}"
