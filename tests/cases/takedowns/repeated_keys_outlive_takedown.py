"""A table has 500 keys, each 2,000 times, which makes 50 MB. Slow readers have begun, over HTTP and by `cat`.
Its last key is then taken down, and two seconds later they read on. In the control all lines differ.

Neither may give that key."""

import http.client
import subprocess
import time

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    text = url_text("page", 1_000_000) if control else url_text("page", 500) * 2000
    c.must("submit", "t", "--mirror", "before-commit", stdin=text + b"zz secret\n")
    connection = c.connect(0)
    connection.request("GET", "/v1/tables/t/keys", headers={"Authorization": f"Bearer {c.reader_token}"})
    answer = connection.getresponse()
    command = subprocess.Popen(c.argv("cat", "t"), stdout=subprocess.PIPE)
    assert command.stdout and command.stdout.read(1)
    c.must("takedown", "add", "t", "--prefix", "zz secret")
    time.sleep(2)
    try:
        body = answer.read()
    except http.client.IncompleteRead as broken:
        body = broken.partial
    gave = {"GET": b"secret" in body, "cat": b"secret" in command.communicate()[0]}
    return any(gave.values()), f"gave the key: {gave}"
