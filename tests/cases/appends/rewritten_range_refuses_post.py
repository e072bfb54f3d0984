"""A collection has no repeated line, and its last change was a `/delete`. A client posts one capture with a
long request body, and one that is stored already. "A repeated line is stored once", and only "a table that
has repeated lines needs a `merge -u` first". In the control, the stored line is not posted again."""

import random

from cases.appends._posts import lines, post
from cases.rig.local import LocalCluster


def long_capture(number):
    text = random.Random(number).randbytes(480_000).hex()
    return f'org,a)/{number} 20240101000000 {{"url": "http://a.org/{number}", "note": "{text}"}}\n'.encode()


def show(control):
    c = LocalCluster(4, memory="64M")
    old = lines(100_000).splitlines(keepends=True)
    c.must("submit", "t", "-u", "--mirror", "before-commit", stdin=b"".join(old))
    for number in range(3):
        assert post(c, "/outback/t", long_capture(number))[0] == 200
    assert post(c, "/outback/t/delete", old[0])[0] == 200
    answers = [post(c, "/outback/t", long_capture(3) + (b"" if control else old[1]))[:2] for _ in range(3)]
    keys = c.keys("t")
    assert len(keys) == len(set(keys))
    return answers[0][0] != 200, f"three tries get {answers}; the table has no repeated line"
