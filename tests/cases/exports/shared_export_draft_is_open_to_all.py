"""`export --shared` into an empty folder of mode 0700, whose client is stopped halfway. Another account
then reads what lies beside that folder. The control exports through the client, whose draft has the
folder's mode."""

import glob
import os
import subprocess

from cases.rig.basics import ROOT, need_luck, need_root, until
from cases.rig.local import LocalCluster


def show(control):
    need_root("a second account")
    os.umask(0o022)
    os.makedirs("out/private")
    os.chmod("out/private", 0o700)
    c = LocalCluster(3, outputs=[f"{ROOT}/out"])
    c.must("submit", "t", stdin=b"".join(b"secret-%06d\n" % n for n in range(50000)))
    how = [] if control else ["--shared"]
    client = c.spawn("export", "t", f"{ROOT}/out/private", "--parts", 5000, *how)
    written = "out/.private.prefixsort-draft" + ("/part-*" if control else "s/*/files/part-*")
    part = until(lambda: glob.glob(written), "a part in the draft")[0]
    client.kill()
    client.wait()
    need_luck(not os.listdir("out/private") and os.path.exists(part), "the export ended too soon")
    os.chmod("out", 0o755)
    stranger = ["setpriv", "--reuid=4321", "--regid=4321", "--clear-groups"]
    done = subprocess.run([*stranger, "head", "-1", part[4:]], cwd="out", capture_output=True, text=True)
    return "secret" in done.stdout, f"account 4321 reads {part}: {(done.stdout or done.stderr).strip()}"
