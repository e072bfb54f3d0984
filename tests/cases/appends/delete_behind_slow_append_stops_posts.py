"""A writer has sent 3 MiB of an append and is slow to send the rest. A client deletes one capture, and then
another writer appends one line. In the control nobody deletes.

A large post joins its table's queue once it has been uploaded, so a slow writer holds up nobody."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import until
from cases.rig.local import LocalCluster


def capture(page):
    return f"org,a)/{page} 20260101000000 http://a.org/{page} text/html 200 ABC - - 900 0 a.gz\n".encode()


def show(control):
    c = LocalCluster(3, memory=None)
    c.must("append", "t", stdin=capture("old") + capture("stays"))
    slow = subprocess.Popen(c.argv("append", "t"), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert slow.stdin
    slow.stdin.write(b"".join(map(capture, range(40_000))))
    until(lambda: b"loading" in c.must("job", "list"), "the slow upload")
    with ThreadPoolExecutor() as pool:
        if not control:
            delete = pool.submit(c.ask, 0, "/outback/t/delete", "POST", capture("old"), timeout=90)
            until(lambda: delete.done() or c.must("job", "list").count(b"loading") == 2, "the delete")
        status, _, said = c.attempt("append", "t", "--patience", "15s", stdin=capture("new"))
        if status == 0:
            slow.communicate(timeout=60)
        slow.kill()
    return status != 0, f"the append of one line exits {status}: {said}"
