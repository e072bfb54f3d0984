"""A keeper opens a table for `cat` while the leader's node refuses calls. That reader is paused before it
first renews its pin. All other nodes are restarted in turn, and the table is replaced. In the control, none
is.

A reader keeps its version for 30 s without a word, so `cat` must print all of it."""

import glob
import os
import signal
import subprocess
import time

from cases.rig.basics import need_luck, shell, until, wait
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster

OPTIONS = "--keep", 1, "--from-scratch", "--mirror", "before-commit"


def show(control):
    c = LocalCluster(4)
    keys = url_text("old", 400_000)
    c.must("submit", "t", *OPTIONS, stdin=keys)
    old_files = glob.glob("cluster/n*/data/*/segment-*")
    leader = c.leader()
    nodes = c.config()["nodes"]
    port = next(node["address"] for node in nodes if node["name"] == leader).rpartition(":")[2]
    shell("nft add table inet t && nft 'add chain inet t o { type filter hook output priority 0; }'")
    shell(f"nft add rule inet t o tcp dport {port} reject with tcp reset")
    began = time.monotonic()
    reader = subprocess.Popen(c.argv("cat", "t"), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert reader.stdout
    first = os.read(reader.stdout.fileno(), 1)
    reader.send_signal(signal.SIGSTOP)
    shell("nft flush chain inet t o")
    for name in [] if control else [node["name"] for node in nodes if node["name"] != leader]:
        c.restart_gently(name)
    c.must("submit", "t", *OPTIONS, stdin=b"new\n")
    until(lambda: c.is_safe("t"), "the new version")
    wait(lambda: not set(old_files) & set(glob.glob("cluster/n*/data/*/segment-*")), 4)
    reader.send_signal(signal.SIGCONT)
    need_luck(time.monotonic() - began < 25, "the reader was paused for about as long as a pin lasts")
    rest, said = reader.communicate()
    is_whole = (first + rest).splitlines() == sorted(keys.splitlines())
    return reader.returncode != 0 or not is_whole, f"cat exits {reader.returncode}: {said[-200:]!r}"
