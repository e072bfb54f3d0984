"""A merge is queued behind an upload, and then a takedown is added. After its lifting, the next night must
bring the keys back."""

import os

from cases.rig.basics import ROOT, shell, until
from cases.rig.machines import MachineCluster


def keys(host, count):
    return [b"org,%s)/page/%08d/index.html" % (host, i * 7919 % 10**8) for i in range(count)]


def show(control):
    c = MachineCluster(3)
    old, new = keys(b"stays", 60000) + keys(b"disputed", 5000), keys(b"new", 2000)
    a, b = c.write("a.txt", old), c.write("b.txt", new)
    c.must("submit", "index", "--shared", a)

    # Any upload will do; a pipe lets this script say when it ends.
    night = keys(b"tonight", 3000)
    c.write("n.txt", night)
    # A slow client link keeps an ordinary upload of a file going for a few seconds.
    big = [b"org,bulk)/" + os.urandom(30).hex().encode() for _ in range(30000)]
    u = c.write("u.txt", big)
    shell("tc qdisc add dev hub root tbf rate 2mbit burst 16k limit 30k")
    upload = c.spawn("merge", "index", u)
    until(
        lambda: any(j["state"] == "loading" for j in c.json("job", "list", "--json")["jobs"]),
        what="the upload",
    )

    def takedown():
        return c.must("takedown", "add", "index", "--prefix", "org,disputed)").decode().strip()

    if control:
        number = takedown()
    merge = c.detach("merge", "index", "--shared", b)
    if not control:
        number = takedown()
    if not any(j["state"] == "loading" for j in c.json("job", "list", "--json")["jobs"]):
        raise RuntimeError("the upload ended too early")
    shell("tc qdisc del dev hub root")
    if upload.wait(120) != 0:
        raise RuntimeError(upload.stderr.read())
    c.must("job", "wait", merge)
    c.must("takedown", "lift", "index", number)

    wanted, missing = sorted(old + big + new + night), []
    for _ in range(2):
        status, _, summary = c.attempt("submit", "index", "--shared", ROOT + "/in/*.txt")
        print(summary)
        if status != 0:
            raise RuntimeError(summary)
        got = c.must("cat", "index").splitlines()
        missing.append(len(wanted) - len(got))
    if got == wanted and not any(missing):
        return False, "after the lift, the next submit brought all keys back"
    c.must("submit", "index", "--shared", ROOT + "/in/*.txt", "--from-scratch")
    scratch = len(wanted) - len(c.must("cat", "index").splitlines())
    return True, (
        f"with no takedown in force, two submits of {len(wanted)} keys committed "
        f"tables that lack {missing} of them; --from-scratch lacks {scratch}"
    )
