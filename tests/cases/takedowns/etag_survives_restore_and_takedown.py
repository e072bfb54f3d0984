"""A reader fetches a table's keys under one takedown, and keeps the ETag. The cluster is then restored from a
backup of before that takedown, and another one is added. The reader asks again with `If-None-Match`. In the
control the cluster is only restarted.

The ETag changes with a takedown, so that no cache goes on giving its keys."""

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

NODES = range(4)
PATH = "/v1/tables/index/keys"


def show(control):
    c = HostCluster(4)
    c.put("index", url_lines("k", 500), "--mirror", "before-commit")
    c.stop(*NODES)
    shell(f"tar -C {c.data} -cf backup.tar n0 n1 n2 n3")
    c.start(*NODES)
    c.ready()
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    status, cached, headers = c.request(0, "GET", PATH)
    assert status == 200 and b"org,k1" in cached

    c.stop(*NODES)
    if not control:
        shell(f"rm -rf {c.data}/* && tar -C {c.data} -xf backup.tar")
    c.start(*NODES)
    c.ready()
    c.must("takedown", "add", "index", "--prefix", "org,k1")
    status = c.request(0, "GET", PATH, headers={"If-None-Match": headers["ETag"]})[0]
    _, fresh, now = c.request(0, "GET", PATH)
    assert b"org,k1" not in fresh
    return status != 200, f"the ETag was {headers['ETag']} and is {now['ETag']}; the cache is told {status}"
