"""For the cases on requests that outlive their clients."""

import contextlib
import os
import signal

CAPTURE = b"org,a)/ 20260101000000 http://a.org/ text/html 200 ABC - - 900 0 a.gz\n"
OTHER = b"org,b)/ 20260101000000 http://b.org/ text/html 200 ABC - - 900 0 b.gz\n"


@contextlib.contextmanager
def paused(c, node):
    pid = c.pid(node)
    os.kill(pid, signal.SIGSTOP)
    yield
    os.kill(pid, signal.SIGCONT)


def send(c, connection, path, body):
    connection.request("POST", path, body, {"Authorization": f"Bearer {c.token}"})
