"""The reply to an `rm` or `rollback` is lost, and 70 other removals come before the command's own retry.
It must act once."""

import json
import select
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster, nft, plug_in


def relay_until(has_acted, listener, address):
    """Passes bytes both ways, but none from `address` once the request has acted. So its reply is lost,
    however many calls come first. Returns the sockets, still open."""
    host, port = address.split(":")
    other_end: dict[socket.socket, socket.socket] = {}
    upstream = set()
    while ready := select.select([listener, *other_end], [], [], 20)[0]:
        for one in ready:
            if one is listener:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                other_end |= {near: far, far: near}
                upstream.add(far)
            elif one not in other_end:
                continue
            elif not (data := one.recv(1 << 16)):
                del other_end[other_end.pop(one)]
            elif one in upstream and has_acted():
                return list(other_end)
            else:
                other_end[one].sendall(data)
    raise RuntimeError("the first try did not act")


def with_lost_reply(c, words, has_acted, meanwhile):
    """Runs one command on a client whose link drops out after the request has gone, and comes back later."""
    leader = c.leader_number()
    listener = socket.create_server(("10.55.0.1", 0))
    folder, config = c.client(f"for-{words[0]}"), c.config()
    address = config["nodes"][leader]["address"]
    config["nodes"][leader]["address"] = "%s:%d" % listener.getsockname()
    Path(folder, "cluster.json").write_text(json.dumps(config))
    command = subprocess.Popen(
        ["ip", "netns", "exec", "client", *c.argv(*words, at=folder)], stderr=subprocess.PIPE, text=True
    )
    try:
        sockets = relay_until(has_acted, listener, address)
        nft("client", "add rule inet t i drop")
        began = time.time()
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
    for one in (listener, *sockets):
        one.close()
    print(*words, f"exited with {command.returncode} after its link was down for {away:.0f} s:", said)
    if "no leader" in said:
        raise RuntimeError("the client gave up before it could retry")
    shell(f"ip link set port{leader} up")
    c.start(leader)
    c.ready()
    return command.returncode, said


def show(control):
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
