"""`--report in/*` takes the first input for its value. Its keys are JSON lines. "A file with other contents
is refused", so it must stay whole, as it does in the control, where the keys are plain words."""

from pathlib import Path

from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    text = b"b\na\n" if control else b'{"url": "b"}\n{"url": "a"}\n'
    for name in "ab":
        write(f"in/{name}", [text])
    c = LocalCluster(3)
    status, _, _ = c.attempt("submit", "t", "--report", "in/a", "in/b", show=True)
    now = Path("in/a").read_bytes()
    return now != text, f"submit exits {status}, and the input begins {now[:30]!r}"
