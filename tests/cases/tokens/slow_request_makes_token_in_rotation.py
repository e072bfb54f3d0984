"""The old token sends the head of POST /v1/tokens. The operator runs `cluster rotate`, and finds the list of
tokens empty. Then the body arrives. In the control the head is sent after the rotation has begun too.

docs/http.md says that once a rotation has begun, the old token cannot create any."""

import json
import time

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    old, body = c.token, b'{"name": "stray", "allow": "write"}'
    if control:
        c.must("cluster", "rotate")
    connection = c.connect(1)
    connection.putrequest("POST", "/v1/tokens")
    connection.putheader("Authorization", f"Bearer {old}")
    connection.putheader("Content-Length", str(len(body)))
    connection.endheaders()
    time.sleep(1)
    if not control:
        c.must("cluster", "rotate")
    assert c.json("token", "list", "--json")["tokens"] == []
    connection.send(body)
    answer = connection.getresponse()
    token = json.loads(answer.read()).get("token", old)
    said = c.attempt("cluster", "rotate", "--finish")[2]
    status = c.ask(0, "/v1/tables", token=token)[0]
    saw = f"the POST gets {answer.status}; --finish says {said!r}; its token then gets {status}"
    return status != 401, saw
