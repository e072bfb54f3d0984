"""A script posts a line by HTTP/1.0 and closes its sending side, as `nc -N` does. The post waits 4 s for a
merge's upload. It must be answered. In the control the script leaves its side open."""

import socket
import subprocess
import time

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\n")
    with subprocess.Popen(c.argv("merge", "t"), stdin=subprocess.PIPE) as merge:
        assert merge.stdin
        merge.stdin.write(b"".join(b"key %040d\n" % number for number in range(300000)))
        time.sleep(1)
        line = c.dial(0)
        head = f"POST /v1/tables/t/append HTTP/1.0\r\nAuthorization: Bearer {c.token}\r\nContent-Length: 2"
        line.sendall(f"{head}\r\n\r\nz\n".encode())
        if not control:
            line.shutdown(socket.SHUT_WR)
        time.sleep(4)
    answer = line.recv(15)
    time.sleep(1)
    return b" 200 " not in answer, f"the answer is {answer}, and t has {c.must('cat', 't', '--prefix', 'z')}"
