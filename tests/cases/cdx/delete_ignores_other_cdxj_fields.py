"""Two CDXJ captures of one URL and second have no `filename`, and lie in different archives, by `load_url`.
One is deleted as it was posted, and the other must stay. In the control, their digests differ too."""

import json

from cases.rig.local import LocalCluster


def capture(archive, digest):
    fields = {"url": "http://a.org/", "digest": digest, "load_url": f"https://{archive}.example/a"}
    return f"org,a)/ 20260101000000 {json.dumps(fields)}\n".encode()


def show(control):
    c = LocalCluster(3)
    goes, stays = capture("one", "AAA"), capture("two", "BBB" if control else "AAA")
    assert c.ask(0, "/outback/t", "POST", goes + stays)[0] == 200
    assert len(c.keys("t")) == 2
    answer = c.ask(0, "/outback/t/delete", "POST", goes)[:2]
    left = c.must("cat", "t")
    return left != stays, f"/delete of one line got {answer}, and left {left!r}"
