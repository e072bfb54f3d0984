"""All data disks are full while etcd fills two files of its log."""

import base64
import glob
import json
import os
import ssl
import time
import urllib.request

from cases.rig.basics import say
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster


def write_to_log(c, megabytes):
    """A put under a condition that fails goes to the log, but not to the database."""
    tls = ssl.create_default_context(cafile=c.admin + "/secrets/ca.pem")
    tls.load_cert_chain(c.admin + "/secrets/cert.pem", c.admin + "/secrets/key.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    put = {"key": "eA==", "value": base64.b64encode(os.urandom(megabytes * 10**6)).decode()}
    never = {"key": "eA==", "target": "VERSION", "version": 1}
    request = {"compare": [never], "success": [{"request_put": put}]}
    address = json.loads(c.file.read_text())["etcd"][0]["address"]
    try:
        opener.open(f"https://{address}/v3/kv/txn", json.dumps(request).encode(), 10).read()
        return True
    except OSError:
        time.sleep(1)
        return False


def show(control):
    c = HostCluster(3, start=False)
    disks = [Disk(c, i, 1400) for i in range(3)]
    c.start(*range(3))
    c.ready()
    for table in ("index", "other"):
        c.put(table, [b"a\n"], "--mirror", "before-commit")
    time.sleep(6)

    def has_third_file():
        return all(glob.glob(f"{c.disk(i)[1]}/member/wal/{2:016}-*") for i in range(2))

    for disk in [] if control else disks:
        disk.fill()
    end, writes = time.time() + 90, 0
    while time.time() < end and not has_third_file():
        # Only a log that has stopped growing ends the set-up. Two files hold 64 of these writes.
        if write_to_log(c, 2) and (writes := writes + 1) < 200:
            end = time.time() + 90
    say("the log has a third file:", has_third_file())
    removed = c.attempt("rm", "other", show=True)[0]
    read = c.attempt("cat", "index")
    c.show_events(0, "etcd_", 3)
    is_stuck = removed != 0 or read[1] != b"a\n"
    assert is_stuck or has_third_file(), "the log did not grow enough"
    return is_stuck, f"on full disks rm exits {removed} and cat {read[0]}"
