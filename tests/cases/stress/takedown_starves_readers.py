"""A table has a takedown of 120,000 keys, which the default --memory allows. 300 readers each take one
part. In the control, the takedown has 100 keys."""

import os
import subprocess

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, say
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster

READERS = 300


def show(control):
    c = LocalCluster(3, memory=None, threads=None, inputs=[ROOT], timeout=280)
    keys = generate("keys", "urls", "--bytes", "60M")
    c.must("submit", "t", "--shared", keys, "--part-size", "64K", "--mirror", "before-commit")
    c.must("submit", "other", stdin=b"a\n")
    with open(keys, "rb") as lines, open(ROOT + "/hidden", "wb") as out:
        out.writelines(lines.readlines()[: 100 if control else 120_000])
    if c.run("takedown", "add", "t", "--keys", "hidden", check=False).returncode != 0:
        return False, "the takedown was refused"
    say("one read takes {:.2f} s".format(c.at_once([("cat", "t", "--part", 0)])[1]))
    bystander = subprocess.Popen(
        ["sh", "-c", 'sleep 3; exec "$0" cat other', BINARY],
        env=os.environ | c.env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    failed, took = c.at_once([("cat", "t", "--part", part) for part in range(READERS)])
    other = bystander.wait()
    return bool(failed or other), (
        f"{len(failed)} of {READERS} reads failed in {took:.0f} s; a read of another table exited {other}. "
        + (failed[0][-110:] if failed else "")
    )
