"""Slow readers of a table, of a view of it and of its changes have begun, over HTTP and by `cat`. Then its
last key is taken down, and two seconds later they read on. In the control, the takedown hides none of its
keys.

None may give that key, or seem to have ended well. A takedown of other keys must cost them nothing."""

import http.client
import subprocess
import time

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\n")
    c.must("submit", "t", stdin=url_text("page", 800_000) + b"zz secret\n")
    c.must("view", "create", "v", "t")
    answers = {}
    for node, name in enumerate(["t", "v"]):
        connection = c.connect(node)
        connection.request("GET", f"/v1/tables/{name}/keys", headers={"Authorization": f"Bearer {c.token}"})
        answers[f"GET {name}"] = connection.getresponse()
    commands = {}
    for words in ("cat", "t"), ("cat", "v"), ("diff", "t@1", "t@2"):
        commands[" ".join(words)] = command = subprocess.Popen(c.argv(*words), stdout=subprocess.PIPE)
        assert command.stdout and command.stdout.read(1)
    c.must("takedown", "add", "t", "--prefix", "zz other" if control else "zz secret")
    time.sleep(2)
    seen = {}
    for name, answer in answers.items():
        try:
            seen[name] = b"secret" in answer.read(), True
        except http.client.IncompleteRead as broken:
            seen[name] = b"secret" in broken.partial, False
    for name, command in commands.items():
        seen[name] = b"secret" in command.communicate()[0], command.returncode == 0
    return set(seen.values()) != {(control, control)}, f"(gave the key, ended well): {seen}"
