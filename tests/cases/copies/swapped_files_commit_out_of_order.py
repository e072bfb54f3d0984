"""Two files of one node swap names. A merge that leaves their ranges unchanged must not commit a wrong
table."""

import hashlib
import os
import time

from cases.rig.basics import say, wait
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, has_two_copies_of_all


def show(control):
    c = LocalCluster(5)
    url_file("in", "10M")
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    wait(has_two_copies_of_all, 20)
    time.sleep(3)
    node = next(one for one in ("n4", "n2") if one != c.status()["leader"])
    one, other = sorted(c.files(node, "segment-*"), key=os.path.getsize)[-2:]
    c.kill(node)
    if not control:
        os.rename(one, "between")
        os.rename(other, one)
        os.rename("between", other)
    c.start_all()
    time.sleep(4)
    with open("new", "w") as file:
        file.writelines("zzzz%06d\n" % number for number in range(1000))
    for _ in range(5):  # it needs both ranges to be updated on that node
        status, _, err = c.attempt("merge", "t", "--shared", os.path.abspath("new"), "--keep", 1)
        say("merge exits", status, err[-130:] if status else "")
        if status == 0:
            break
    else:
        return False, "no merge committed"
    status, out, err = c.attempt("cat", "t")
    keys = out.splitlines()
    say("cat exits", status, "| sorted:", keys == sorted(keys), "|", err)
    say("verify:", c.attempt("verify", "t")[::2])
    if status == 0 and hashlib.md5(out).hexdigest() == digest_of("in", "new"):
        return False, "the committed table is right"
    return True, "the merge committed, and cat exits {} with keys {}".format(
        status, "in order" if keys == sorted(keys) else "out of order"
    )
