"""Runs clients and faults on a real cluster. `__main__.py` starts this in namespaces of its own."""

import json
import os
import threading
import time
import traceback

from cases.rig.basics import ROOT

from recorder.cluster import C, ask, said
from recorder.history import BODIES, JOBS, STOP, note, now
from recorder.nemesis import Nemesis
from recorder.options import A
from recorder.reader import Reader
from recorder.writer import MIXES, Writer


class Client(Writer, Reader):
    pass


class Group:
    def __init__(self, number):
        mixes = A.mix.split(",")
        self.name, self.mix, self.how = f"g{number}", mixes[number % len(mixes)], "rewritten"
        self.place, self.removals = f"{ROOT}/in/out/{self.name}", {}
        shape = A.shape.split(",")[number % len(A.shape.split(","))]
        self.night = [[shape, A.seed * 1000 + number * 10 + at, A.size] for at in range(4)] + [
            ["hot", A.seed, 30]
        ]
        self.recent, self.backups, self.tokens, self.active, self.tags, self.versions = (
            [],
            [],
            [],
            set(),
            {},
            {},
        )


def main():
    note({"kind": "setup", **vars(A), "unix": time.time(), "memory_bytes": C.config()["memory_bytes"]})
    groups, threads, nemesis = [Group(number) for number in range(A.groups)], [], Nemesis()
    reads = dict(read=100, versions=5, diff=2, parts=0.4, export=0.2, verify=0.15)
    for group in groups:
        group.first = Client(group, 0)
        for table in "ab":
            group.first.job(
                group.first.op("submit", table, add=group.night, how="files", options={"unique": True})
            )
        group.first.view(remove=False)
        roles = [(MIXES[group.mix], A.rest)] * A.writers + [(reads, 0.02)] * A.readers
        roles.append((dict(backup=3, restore=2), 8 * A.rest))
        if group is groups[0]:
            roles += [(dict(tokens=1), 1), (dict(dawdle=1), 1), *[(dict(use=1), 0.1)] * 3]
        for number, role in enumerate(roles, 1):
            threads.append(threading.Thread(target=Client(group, number).loop, args=role, daemon=True))
    for thread in threads:
        thread.start()
    nemesis.run(now() + A.seconds)
    STOP.set()
    end = now() + 210
    for thread in threads:
        thread.join(max(0.1, end - now()))
    nemesis.settle()
    for group in groups:
        for table in "abv":
            for node in group.first.rng.sample(range(A.nodes), 3):
                group.first.read(table, True, node)
            group.first.takedowns(table)
        for table in "ab":
            group.first.versions(table)
            for at in group.versions.get(table, []):
                group.first.read(table, True, at=at)
                group.first.verify(table, at)
    for job in JOBS[-1500:]:
        status, data, _ = ask(0, "GET", f"/v1/jobs/{job}/report")
        report = json.loads(data) if status == 200 else {"error": said(data)}
        report.pop("per_node", None)
        note({"kind": "verdict", "job": job, "status": status, "report": report})
    nemesis.look(range(A.nodes))
    note({"kind": "finished", "open": sum(thread.is_alive() for thread in threads)})
    BODIES.flush()


try:
    main()
except BaseException:
    traceback.print_exc()
C.thaw()
os._exit(0)  # The pid namespace ends all else.
