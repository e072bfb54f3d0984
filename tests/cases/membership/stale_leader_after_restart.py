"""A host is added while n0 is down. Then the whole cluster is restarted, and the nightly `submit --local`
is waiting. The race is tried up to 100 times, each time with n0's cluster file as it was when n0 went
down."""

import random
import shutil
import subprocess
import time

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files(5)
    c.stop(0)
    subprocess.run(["cp", "-a", c.etc(0), ROOT + "/old"], check=True)
    c.must("cluster", "add", c.host(4), show=True)
    c.install(4)
    c.start(4)
    c.ready()
    for attempt in range(1, 101):
        c.stop(*range(5))
        shutil.rmtree(c.etc(0))
        subprocess.run(["cp", "-a", c.admin if control else ROOT + "/old", c.etc(0)], check=True)
        night = subprocess.Popen(c.argv("submit", "index", "--local", pattern), stderr=subprocess.PIPE)
        try:
            c.start(0)
            time.sleep(random.random())
            c.start(1, 2, 3, 4)
            said = night.communicate(timeout=90)[1].decode()
        finally:
            night.kill()
        if night.returncode == 0 and (got := c.must("cat", "index")) != sorted_lines(keys):
            say(said)
            return True, (
                f"at try {attempt}, n{c.leader_number()} leads and submit exits 0, but the table has "
                f"{got.count(10)} of {len(keys)} keys, {got.count(b'host4-')} of them from n4"
            )
    return False, "no night lacked keys"
