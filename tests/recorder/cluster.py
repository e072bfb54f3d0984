"""Starts the recording's cluster, and sends it requests and commands."""

import http.client
import os
import ssl
import subprocess
import threading
from urllib.parse import urlencode

from cases.rig.basics import ROOT, shell
from cases.rig.machines import MachineCluster

from recorder.history import now
from recorder.options import A


class Machines(MachineCluster):
    wired = False

    def node_program(self, machine):  # With no mount namespace, which would keep the others' disks mounted.
        return ["nsenter", f"--net=/run/netns/m{machine}", str(self.program)]

    def start(self, *machines, **options):
        if not self.wired:  # Fixed neighbours, which do not count against the kernel's shared ARP table.
            self.wired = True
            mac = "02:00:00:00:00:{:02x}".format
            shell(f"ip link set hub address {mac(255)}")
            all_ = [(self.host(m), mac(m)) for m in range(self.size)]
            add = "neigh replace {} lladdr {} dev {} nud permanent\n".format
            shell("ip -batch -", "".join(add(*one, "hub") for one in all_))
            for m in range(self.size):
                lines = [add(*one, "eth0") for one in all_ + [("10.55.0.1", mac(255))] if one != all_[m]]
                shell(f"ip -n m{m} -batch -", f"link set eth0 address {mac(m)}\n" + "".join(lines))
        super().start(*machines, **options)


if A.tmpfs:
    shell("mkdir -p c/data in && mount -t tmpfs -o size=3G none c/data && mount -t tmpfs -o size=1G none in")
os.makedirs("in/out")
C = Machines(A.nodes, memory=A.memory, own_disks=A.disks, options=["--output-root", ROOT + "/in/out"])
ADDRESSES = [node["http_address"] for node in C.config()["nodes"]]
TLS = ssl.create_default_context(cafile=C.admin + "/secrets/ca.pem")
TOKEN, READER = C.token, C.reader_token
MINE = threading.local()


def ask(node, method, path, query=(), body=None, headers=None, token=None, timeout=100):
    """Status -1: nothing was sent. Status 0: no whole answer."""
    kept = MINE.__dict__.setdefault("kept", {})
    link, used = kept.pop(node, (None, 0)) if method == "GET" else (None, 0)
    try:
        if not link or now() - used > 4:
            link, used = http.client.HTTPSConnection(ADDRESSES[node], timeout=1.5, context=TLS), 0
            link.connect()
    except OSError as error:
        return -1, repr(error).encode(), {}
    try:
        link.sock.settimeout(timeout)
        target = path + ("?" + urlencode(query, doseq=True) if query else "")
        link.request(method, target, body, {"Authorization": f"Bearer {token or TOKEN}"} | (headers or {}))
        answer = link.getresponse()
        data = answer.read()
        if method == "GET" and link.sock and len(kept) < 12:
            kept[node] = link, now()
        else:
            link.close()
        return answer.status, data, answer.headers
    except (OSError, http.client.HTTPException) as error:
        link.close()
        return -1 if used and isinstance(error, ConnectionError) else 0, repr(error).encode()[:200], {}


def said(data):
    return data.decode(errors="replace")[:500]


def cli(*words, stdin=b"", timeout=150):
    try:
        done = subprocess.run(C.argv(*words), input=stdin, capture_output=True, timeout=timeout)
        return done.returncode, done.stdout, done.stderr.decode(errors="replace")[-700:]
    except subprocess.TimeoutExpired:
        return None, b"", "timed out"
