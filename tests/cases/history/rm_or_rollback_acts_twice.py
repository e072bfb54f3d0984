"""The reply to an `rm` or `rollback` is lost, and 70 other removals come before the command's own retry.
It must act once."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster, nft, plug_in
from cases.rig.processes import signal_all


def with_lost_reply(c, words, has_acted, meanwhile):
    """Runs one command on a client whose link drops out after the request has gone, and comes back later."""
    leader = c.leader_number()
    # While etcd is paused, for about a second, the write stays open; so the cut falls between request and
    # reply.
    etcds = [pid for i in range(3) for pid in c.pids(i) if pid != c.processes[i].pid]
    signal_all(etcds, signal.SIGSTOP)
    command = subprocess.Popen(
        ["ip", "netns", "exec", "client", *c.argv(*words)], stderr=subprocess.PIPE, text=True
    )
    try:
        time.sleep(0.9)
        nft("client", "add rule inet t i drop")
        began = time.time()
        signal_all(etcds, signal.SIGCONT)
        until(has_acted, "the first try to act", 10)
        # The leader's machine crashes, and its reply, which TCP was still trying to deliver, dies with it.
        shell(f"ip link set port{leader} down")
        c.kill(leader)
        until(lambda: c.leader_number() not in (None, leader), "a new leader", 20)
        meanwhile()
        nft("client", "flush chain inet t i")
        away = time.time() - began
        said = command.communicate(timeout=60)[1].strip()
    finally:
        command.kill()
    print(*words, f"exited with {command.returncode} after its link was down for {away:.0f} s:", said)
    if "no leader" in said:
        raise RuntimeError("the client gave up before it could retry")
    shell(f"ip link set port{leader} up")
    c.start(leader)
    c.ready()


def show(control):
    try:
        return judge_retries(control)
    except AssertionError as error:
        if "the first try to act" not in str(error):
            raise
        return True, f"the retry was never judged: {error}"


def judge_retries(control):
    others = 50 if control else 70
    c = MachineCluster(4)
    with ThreadPoolExecutor(8) as pool:
        plug_in("client", "portc", "10.55.0.99")
        list(pool.map(lambda i: c.must("load", f"old{i}", stdin=b"x\n"), range(2 * others)))

        def clean_up(first):
            list(pool.map(lambda i: c.must("rm", "--dataset", f"old{i}"), range(first, first + others)))

        for version in b"123":
            c.must("submit", "rolled", "--keep", 3, stdin=b"%c\n" % version)

        def current():
            return c.json("versions", "rolled", "--json")["current"]

        with_lost_reply(c, ["rollback", "rolled"], lambda: current() == 2, lambda: clean_up(0))

        c.must("submit", "index", stdin=b"old table\n")

        def make_anew():
            c.must("submit", "index", "--if-version", 0, stdin=b"new table\n")
            clean_up(others)

        with_lost_reply(c, ["rm", "index"], lambda: c.attempt("versions", "index")[0] == 1, make_anew)

        version, kept = current(), c.attempt("cat", "index")[1] == b"new table\n"
        return version != 2 or not kept, (
            f"one rollback from version 3 left version {version}; after one rm, the table that was "
            f"then made anew is {'there' if kept else 'GONE'} ({others} other removals between)"
        )
