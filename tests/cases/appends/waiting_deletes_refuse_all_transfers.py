"""A night's `submit` is uploading. Two clients send a /delete for that table to a node of 64 MiB, and wait.
Meanwhile that node is asked for a download of another table and an upload to a third.
In the control the two clients post the line in place of deleting it."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import until
from cases.rig.local import LocalCluster

LINE = b"org,a)/ 20260101000000 http://a.org/ text/html 200 ABC - - 900 0 a.gz\n"


def show(control):
    c = LocalCluster(3, memory="64M")
    for table in ("t", "other"):
        c.must("submit", table, stdin=LINE)
    night = subprocess.Popen(c.argv("submit", "t"), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    until(lambda: b"loading" in c.must("job", "list"), "the night's upload")
    with ThreadPoolExecutor(4) as pool:
        for _ in range(2):
            pool.submit(c.ask, 0, "/outback/t" if control else "/outback/t/delete", "POST", LINE, timeout=90)
        time.sleep(3)
        download = pool.submit(c.ask, 0, "/v1/tables/other/keys")
        upload = pool.submit(c.ask, 0, "/v1/tables/third", "PUT", LINE)
        got = [one.result()[:2] for one in (download, upload)]
        night.communicate(LINE, timeout=60)
    return any(status == 503 for status, _ in got), f"the download and the upload got {got}"
