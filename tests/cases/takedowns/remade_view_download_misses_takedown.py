"""Slow readers of a view have begun, over HTTP and by `cat`. The view is made anew over the next night's
table, which is the only way to change its tables. Then the last key of the first table is taken down, and two
seconds later they read on. None may give that key. In the control the view stays."""

import http.client
import subprocess
import time

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "monday", stdin=url_text("page", 800_000) + b"zz secret\n")
    c.must("submit", "tuesday", stdin=b"a\n")
    c.must("view", "create", "v", "monday")
    connection = c.connect(0)
    connection.request("GET", "/v1/tables/v/keys", headers={"Authorization": f"Bearer {c.reader_token}"})
    answer = connection.getresponse()
    command = subprocess.Popen(c.argv("cat", "v"), stdout=subprocess.PIPE)
    assert command.stdout and command.stdout.read(1)
    if not control:
        c.must("view", "rm", "v")
        c.must("view", "create", "v", "tuesday")
    c.must("takedown", "add", "monday", "--prefix", "zz secret")
    time.sleep(2)
    try:
        body = answer.read()
    except http.client.IncompleteRead as broken:
        body = broken.partial
    gave = {"GET": b"secret" in body, "cat": b"secret" in command.communicate()[0]}
    return any(gave.values()), f"gave the key: {gave}"
