"""A slow `cat` of a table of 45 MB has given all but its last 2 MiB, and its pipe holds 64 KiB. The last key
is then taken down, and five seconds later the reader reads on. In the control it has read next to nothing by
then.

It must not give that key, which had not been sent."""

import subprocess
import time

from cases.rig.basics import need_cores
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    need_cores(2)
    c = LocalCluster(3)
    text = url_text("page", 800_000) + b"zz secret\n"
    c.must("submit", "t", "--mirror", "before-commit", stdin=text)
    command = subprocess.Popen(c.argv("cat", "t"), stdout=subprocess.PIPE)
    assert command.stdout and command.stdout.read(1 if control else len(text) - (2 << 20))
    time.sleep(2)
    c.must("takedown", "add", "t", "--prefix", "zz secret")
    time.sleep(5)
    gave = b"secret" in command.stdout.read()
    return gave, f"gave the key: {gave}, and exited {command.wait()}"
