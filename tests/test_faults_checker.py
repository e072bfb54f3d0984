"""The fault harness's own instruments: forged records for the checker, and power cuts for the disk shim."""

import hashlib
import os
import subprocess
import sys
from random import Random

import pytest
from cluster_fixture import REPOSITORY
from faults.checker import FIXED_FIELDS, Checker
from faults.disk import Disk
from faults.inputs import as_text, make_keys

RECIPES = {"old": ("twin", 1, 20_000), "new": ("hot", 2, 20_000), "failed": ("url", 3, 20_000)}
RECIPES["random"] = ("tail", 4, 50_000)
KEYS = {job: sorted(make_keys(recipe)) for job, recipe in RECIPES.items()}


def command(kind, start, code=0, errors="", **fields):
    usual = {"words": [kind, "t"], "table": "t", "must_succeed": False, "end": start + 1}
    usual["input"] = "shared"
    return usual | {"kind": kind, "start": start, "code": code, "errors": errors} | fields


def cat(start, keys, **fields):
    text = as_text(keys)
    return command("cat", start, bytes=len(text), sha1=hashlib.sha1(text).hexdigest(), **fields)


def naive_prefix_sum(keys):
    def needed(at):
        others = keys[:at] + keys[at + 1 :]
        return min(len(keys[at]), 1 + max(len(os.path.commonprefix([keys[at], other])) for other in others))

    return sum(map(needed, range(len(keys))))


PREFIX_SUM = naive_prefix_sum(KEYS["old"])
BOUND = 2 * PREFIX_SUM + 4 * (256 << 10)


def report(job="old", **changes):
    json = dict.fromkeys(FIXED_FIELDS, 1) | {"state": "committed", "submitted_unix_ms": 0}
    json |= {"keys": len(KEYS[job]), "input_bytes": len(as_text(KEYS[job])), "nodes": 4, "per_node": []}
    json |= {"crash_free": True, "declared_lost": [], "bytes": {"sort": BOUND}}
    json |= {"distinguishing_prefix_sum": naive_prefix_sum(KEYS[job])}
    return command("report", 40, job=job, json=json | changes)


def replicated(copies):
    """A job on keys that cannot shrink."""
    sent = {"sort": 0, "mirror": 0, "replication": copies * len(as_text(KEYS["random"]))}
    return [command("submit", 35, job="random", recipe=RECIPES["random"]), report("random", bytes=sent)]


def crashed(loss_at):
    """The job ran from 0 to 1."""
    fault = {"kind": "fault", "end": -1, "machines": [1]}
    return [fault, {"kind": "loss", "end": loss_at}, report(crash_free=False)]


def declared(machine=1, before_verdict=True):
    """A fault on machine 1, and a report that blames n1."""
    loss = {"node": "n1", "machine": machine, "job": "old", "before_verdict": before_verdict}
    return [
        {"kind": "fault", "end": 0.1, "machines": [1]},
        report(crash_free=False, declared_lost=["n1"]),
        {"kind": "declared", "end": 0.2} | loss,
    ]


HISTORY = [
    command("submit", 0, job="old", recipe=RECIPES["old"]),
    command("submit", 10, job="new", recipe=RECIPES["new"], end=20),
    command("submit", 30, 1, "failed and committed nothing", job="failed", recipe=RECIPES["failed"]),
]


def test_an_honest_record_passes():
    reads = [cat(2, KEYS["old"]), cat(11, KEYS["old"]), cat(13, KEYS["new"]), cat(12, KEYS["old"], end=50)]
    broken_off = cat(35, KEYS["new"][:9], code=1, errors="cannot read")
    assert Checker([*HISTORY, *reads, broken_off, report()]).check() == []
    for events in (declared(), crashed(0.5), replicated(1)):
        assert Checker(HISTORY + events).check() == []


@pytest.mark.parametrize(
    ("promise", "events"),
    [
        ("read", [cat(2, KEYS["old"][:-1])]),
        ("read", [cat(2, KEYS["old"] + KEYS["old"][-1:])]),
        ("read", [cat(2, KEYS["old"][::-1])]),
        ("read", [cat(2, KEYS["old"][1:9], code=1, errors="cannot read")]),
        ("read", [cat(22, KEYS["old"])]),
        ("read", [cat(2, KEYS["new"])]),
        ("read", [cat(11, KEYS["new"]), cat(13, KEYS["old"])]),
        ("read", [cat(32, KEYS["failed"])]),
        ("read", [command("rm", 22), cat(24, KEYS["new"])]),
        ("read", [cat(22, [], code=1, errors="there is no table named t")]),
        ("verdict", [command("wait", 40, job="failed")]),
        ("verdict", [command("status", 40, job="old", json={"state": "running"})]),
        ("verdict", [command("status", 40, 1, "there is no job", job="old")]),
        ("report", [report(distinguishing_prefix_sum=PREFIX_SUM + 1)]),
        ("report", [report(bytes={"sort": BOUND + 1})]),
        ("report", [report(crash_free=False)]),
        ("report", declared()[:2]),
        ("report", declared(before_verdict=False)),
        ("loss", declared(machine=2)),
        ("loss", declared(machine=2)[::2]),
        ("report", crashed(-0.5)),
        ("report", crashed(2)),
        ("report", replicated(0.9)),
        ("report", replicated(1.2)),
        ("report", [report(), report(parts=2)]),
        ("report", [report(per_node=[{"name": "n0", "peak_memory_bytes": (64 << 20) + 1}])]),
        ("parts", [command("ls", 2, json={"job": "old", "parts": [{"keys": 1, "bytes": 1}]})]),
        ("progress", [cat(2, [], code=1, errors="cannot read", must_succeed=True)]),
        ("progress", [{"kind": "exit", "node": "n0", "code": -6, "log": ""}]),
    ],
)
def test_a_forged_record_is_caught(promise, events):
    assert promise in {finding.partition(":")[0] for finding in Checker(HISTORY + events).check()}


WRITES = """
import os
def sync(path): os.fsync(os.open(path, os.O_RDONLY))
def write(path): open(path, "a").write("text")
for name in ("whole", "unsynced", "renamed", "deleted"): write(name)
for name in ("whole", "renamed", "deleted", "."): sync(name)
write("whole"), write("unlisted"), sync("unlisted"), os.rename("renamed", "other"), os.remove("deleted")
"""


def test_a_power_cut_drops_what_was_not_synced(tmp_path):
    disk = Disk(tmp_path.resolve() / "disk", tmp_path / "state")
    preload = disk.environment | {"LD_PRELOAD": str(REPOSITORY / "build" / "libdisk_shim.so")}
    subprocess.run([sys.executable, "-c", WRITES], cwd=disk.folder, env=os.environ | preload, check=True)
    disk.cut_power(Random(0), luck=0)
    left = {path.name: path.read_text() for path in disk.folder.iterdir()}
    assert left == {"whole": "text", "unsynced": "", "renamed": "text", "deleted": "text"}
