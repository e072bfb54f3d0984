"""The owner makes a file private while `sort -o` on it runs. The control does so just before. GNU sort goes
through the same steps, for comparison."""

import os
import subprocess
from pathlib import Path

from cluster_fixture import BINARY


def mode_after(program, control):
    (file := Path("index")).write_bytes(b"old\n")
    file.chmod(0o600 if control else 0o644)
    sorter = subprocess.Popen([*program, "-o", file], stdin=subprocess.PIPE)
    assert sorter.stdin
    sorter.stdin.write(b"secret\n" * 200_000)  # more than a pipe holds, so the sort has begun
    sorter.stdin.flush()
    file.chmod(0o600)
    sorter.stdin.close()
    assert sorter.wait() == 0 and file.read_bytes().startswith(b"secret")
    return os.stat(file).st_mode & 0o777


def show(control):
    ours, gnus = mode_after([BINARY, "sort"], control), mode_after(["sort"], control)
    return ours != 0o600, f"after chmod 600 and the sort's end, the mode is {ours:o}; with GNU sort {gnus:o}"
