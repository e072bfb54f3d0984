"""A slow download from one node is under way, with a long takedown in force. The other machines, which keep
the catalogue, are restored from a backup of before that takedown, and another long one is added. A new read
from the same node must lack its keys. In the control, the download has ended."""

from cases.rig.basics import ROOT, shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write

PATH = "/v1/tables/index/keys"


def show(control):
    c = HostCluster(8)
    gateway = next(at for at, node in enumerate(c.status()["nodes"]) if not node.get("keeper"))
    others = [machine for machine in range(c.size) if machine != gateway]
    folders = " ".join(f"n{machine}" for machine in others)
    keys = [b"key%06d %s\n" % (number, b"x" * 200) for number in range(200_000)]
    c.put("index", keys, "--mirror", "before-commit")
    c.stop(*others)
    shell(f"tar -C {c.data} -cf {ROOT}/backup.tar {folders}")
    c.start(*others)
    c.ready()
    c.must("takedown", "add", "index", "--keys", write("lost", keys[:1000]))
    slow = c.connect(gateway)
    slow.request("GET", PATH, headers={"Authorization": f"Bearer {c.token}"})
    download = slow.getresponse()
    assert download.status == 200 and download.read(None if control else 1000).startswith(keys[1000])

    c.stop(*others, kill=True)
    shell(f"cd {c.data} && rm -rf {folders} etcd-* && tar -xf {ROOT}/backup.tar")
    c.start(*others)
    c.ready()
    c.must("takedown", "add", "index", "--keys", write("new", keys[1000:2000]))
    given = until(lambda: (answer := c.ask(gateway, PATH))[0] == 200 and answer[1], "an answer")
    leaked = set(keys[1000:2000]) & set(given.splitlines(True))
    return bool(leaked), f"a read after the second takedown gave {len(leaked)} of its keys"
