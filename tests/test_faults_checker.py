"""The fault harness's own instruments: forged records for the checker, and power cuts for the disk shim."""

import hashlib
import os
import subprocess
import sys
from dataclasses import replace
from random import Random

import pytest
from cluster_fixture import REPOSITORY
from faults import ledger
from faults.checker import ABANDONED, FIXED_FIELDS, UNDONE, Checker
from faults.client import describe_keys
from faults.disk import Disk
from faults.inputs import as_text, make_keys
from faults.planted import BUGS

RECIPES = {"old": ("twin", 1, 20_000), "new": ("hot", 2, 20_000), "failed": ("url", 3, 20_000)}
RECIPES |= {"random": ("tail", 4, 50_000), "more": ("url", 5, 2000), "empty": ("url", 6, 0)}
KEYS = {job: sorted(make_keys(recipe)) for job, recipe in RECIPES.items()}


def command(kind, start, *words, code=0, errors="", **fields):
    usual = {"words": [kind, "t", *words], "table": "t", "must_succeed": False, "end": start + 1}
    return usual | {"version": None, "kind": kind, "start": start, "code": code, "errors": errors} | fields


def submit(start, job, *words, verb="submit", **fields):
    given = {"job": job, "recipe": RECIPES[job], "holders": 4, "changes": [], "removed": []}
    return command("submit", start, **given | fields) | {"words": [verb, "t", *words]}


def versions(start, current, **jobs):
    listed = [{"version": number, "job": job, "current": number == current} for job, number in jobs.items()]
    return command("versions", start, json={"versions": listed})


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


def report(job="old", keys_due=None, **changes):
    """Its verdict came 1 s after `submitted_unix_ms`."""
    keys = keys_due or KEYS[job]
    json = dict.fromkeys(FIXED_FIELDS, 1) | {"state": "committed", "submitted_unix_ms": 0}
    json |= {"keys": len(keys), "input_keys": len(keys), "input_bytes": len(as_text(keys)), "dropped": {}}
    json |= {"crash_free": True, "crashed": [], "bytes": {"sort": BOUND if job == "old" else 0}}
    json |= {"nodes": 4, "per_node": [], "repeated_bytes": 0, "base_version": None}
    json |= {"distinguishing_prefix_sum": naive_prefix_sum(keys)}
    return command("report", 40, job=job, json=json | changes)


def replicated(copies, again=0.0):
    """A job on keys that cannot shrink."""
    size = len(as_text(KEYS["random"]))
    sent = {"sort": 0, "mirror": 0, "replication": copies * size}
    return [submit(35, "random"), report("random", version=3, bytes=sent, repeated_bytes=again * size)]


def at(time, kind, **fields):
    return {"kind": kind, "end": time} | fields


def restarted(killed, started):
    return [at(killed, "killed", node="n1"), at(started, "started", node="n1", machine=1)]


def struck(name, start, end):
    return [at(time, kind, name=name, machines=[1]) for time, kind in ((start, "fault"), (end, "healed"))]


def damage(what):
    return at(5, "damage", seen_by="n1", machine=1, what=what)


def blaming(node="n1", **changes):
    """The job ran from 0 to 1."""
    return report(crash_free=False, crashed=[node], **changes)


def merged(**changes):
    due = {"version": 3, "base_version": 2, "changed": {"added": len(KEYS["more"]), "removed": 0}}
    return [submit(32, "more", verb="merge"), report("more", MERGED, **due | changes)]


def asking(start, *words, **fields):
    return submit(start, "more", "--request-id", "same", *words) | fields


def dying(*words, **fields):
    return asking(32, *words, **{"job": "dead", "code": -9, "killed": True, "input": "shared"} | fields)


def status_of_dead(start, state, error=""):
    return command("status", start, job="dead", json={"state": state, "error": error})


def takedown(start, action="add", *words, **fields):
    given = {"words": ["takedown", action, "t", *words], "id": 1, "removed": [key.hex() for key in HIDDEN]}
    return command("takedown", start) | given | fields


def lift(start):
    return takedown(start, "lift", "1")


def shown(job):
    return [key for key in KEYS[job] if key not in HIDDEN]


def overtaken(start, printed, *words):
    errors = "some keys of t were taken down during this read"
    read = command("cat", start, *words, code=1, errors=errors, must_succeed=True)
    return read | describe_keys(as_text(printed))


def failure(error, **changes):
    return report("failed", state="failed", error=error, **changes)


HIDDEN = (KEYS["old"][-1], KEYS["new"][-1])
DROPPED = [takedown(22), submit(32, "old", takedowns=[takedown(22)]) | {"job": "again"}, lift(36)]
KEPT_HIDDEN = [takedown(22), submit(32, "more", verb="merge", takedowns=[takedown(22)]), lift(36)]
MISSED_ITS_TABLE = [submit(32, "more", "--detach", verb="merge")]
MISSED_ITS_TABLE += [report("more", state="failed", error="there is no table named t", seconds=33)]
MADE_AGAIN = [command("rm", 22), submit(30.5, "random", "--detach"), command("wait", 36, job="random")]
LISTED = ("--remove", "list")
WENT_AWAY = status_of_dead(50, "failed", ABANDONED)
RETRIED = [dying(*LISTED), status_of_dead(33, "loading"), asking(34, *LISTED), WENT_AWAY]
ROTTED = [*struck("rot_data", 2, 3), at(2, "rotted", path="n1/data/1f/segment-1")]
MERGED = sorted(KEYS["new"] + KEYS["more"])
OVER = {"sort": BOUND + 1}
HISTORY = [
    at(-99, "started", node="n1", machine=1),
    submit(0, "old"),
    submit(10, "new", end=20),
    submit(30, "failed", code=1, errors="failed and committed nothing"),
]
DETACHED = [submit(32, "random", "--detach"), submit(34, "more", "--detach")]
DETACHED += [command("wait", 36, job=job) for job in ("random", "more")]


@pytest.mark.parametrize(
    "events",
    [
        [cat(2, KEYS["old"]), cat(11, KEYS["old"]), cat(13, KEYS["new"]), cat(12, KEYS["old"], end=50)],
        [cat(35, KEYS["new"][:9], code=1, errors="cannot read"), report()],
        [cat(22, KEYS["old"], version=1), versions(22, 2, old=1, new=2)],
        [command("rollback", 22), cat(24, KEYS["old"]), versions(24, 1, old=1, new=2)],
        [command("rollback", 22, code=1, errors="no leader"), cat(24, KEYS["new"]), cat(26, KEYS["old"])],
        [*merged(), cat(34, MERGED), cat(34, [], version=1, code=1, errors="has no version 1")],
        [submit(32, "more", "-u", verb="merge", removed=[MERGED[0].hex()]), cat(34, sorted(set(MERGED))[1:])],
        [*DETACHED, cat(38, KEYS["more"])],
        [submit(32, "empty", "--allow-empty", "--if-version", "2"), cat(34, [])],
        [*restarted(0.2, 0.5), blaming(bytes=OVER)],
        [*restarted(0.2, 50), blaming()],
        [*struck("pause_node", 0.2, 5), blaming()],
        [*struck("rot_data", 2, 3), damage("fails its checksum")],
        [*struck("fail_fsync", 2, 9), damage("cannot sync")],
        [*ROTTED, damage("n1/data/1f/layer-1 fails its checksum")],
        [asking(32), asking(34), asking(36, "-u", code=1, errors="nothing was done: it had other options")],
        [asking(32), command("rm", 34), asking(36, code=1, errors=f"nothing was done: it {UNDONE}")],
        [*RETRIED, asking(36, *LISTED)],
        [dying("--remove-prefix", "~"), asking(34, "--remove-prefix", "~"), WENT_AWAY],
        [dying(input="upload"), asking(34, "-u"), WENT_AWAY],
        [takedown(22), cat(22, KEYS["new"]), cat(24, shown("new")), cat(24, shown("old"), version=1)],
        [takedown(22), lift(24), cat(26, KEYS["new"])],
        [takedown(22), overtaken(22, KEYS["new"][:9])],
        [takedown(22, removed=[KEYS["old"][-1].hex()]), overtaken(22, []) | {"version": 1}],
        [at(0, "only_hold_ups"), command("rm", 22), *MISSED_ITS_TABLE],
        [*DROPPED, cat(38, shown("old"))],
        [*KEPT_HIDDEN, cat(38, MERGED)],
        replicated(1),
        replicated(1.2, again=0.2),
    ],
)
def test_an_honest_record_passes(events):
    assert Checker(HISTORY + events).check() == []


@pytest.mark.parametrize(
    ("promise", "events"),
    [
        ("history", [cat(2, KEYS["old"][:-1])]),
        ("history", [cat(2, KEYS["old"] + KEYS["old"][-1:])]),
        ("history", [cat(2, KEYS["old"][::-1])]),
        ("history", [cat(2, KEYS["old"][1:9], code=1, errors="cannot read")]),
        ("history", [cat(22, KEYS["old"])]),
        ("history", [cat(2, KEYS["new"])]),
        ("history", [cat(11, KEYS["new"]), cat(13, KEYS["old"])]),
        ("history", [cat(32, KEYS["failed"])]),
        ("history", [command("rm", 22), cat(24, KEYS["new"])]),
        ("history", [command("rm", 22), cat(24, KEYS["old"], version=1)]),
        ("history", [cat(22, [], code=1, errors="there is no table named t")]),
        ("history", [cat(22, KEYS["new"], version=1)]),
        ("history", [cat(22, [], version=1, code=1, errors="has no version 1")]),
        ("history", [versions(22, 2, new=2)]),
        ("history", [versions(22, 1, old=1, new=2)]),
        ("history", [report(version=2)]),
        ("history", [command("rollback", 22), cat(24, KEYS["new"])]),
        ("history", [submit(32, "more"), command("rollback", 34), cat(36, KEYS["old"])]),
        ("history", [*DETACHED, cat(38, KEYS["random"])]),
        ("history", [submit(32, "empty")]),
        ("history", [submit(32, "more", "--max-shrink", "50")]),
        ("history", [submit(32, "more", "--if-version", "1")]),
        ("history", [*merged(), cat(34, KEYS["more"])]),
        ("history", [command("rollback", 22), *merged()]),
        ("history", [submit(32, "more", removed=[KEYS["more"][0].hex()]), cat(34, KEYS["more"])]),
        ("history", [submit(32, "more", "--remove-prefix", "com,host1)"), cat(34, KEYS["more"])]),
        ("history", [submit(32, "old", changes=["edited"]) | {"job": "again"}, cat(34, KEYS["old"])]),
        ("verdict", [command("wait", 40, job="failed")]),
        ("verdict", [command("status", 40, job="old", json={"state": "running"})]),
        ("verdict", [command("status", 40, code=1, errors="there is no job", job="old")]),
        ("verdict", [submit(32, "more", unmatched=True)]),
        ("request", [submit(32, job, "--request-id", "same") for job in ("more", "random")]),
        ("request", [asking(32), asking(34, "-u")]),
        ("request", [asking(32), asking(34, code=1, errors="nothing was done: it had other options")]),
        ("request", [asking(32), asking(34, code=1, errors=f"nothing was done: it {UNDONE}")]),
        ("request", [dying(*LISTED, killed=False, code=1, errors="no leader"), *RETRIED[1:]]),
        ("request", [dying(), asking(34), WENT_AWAY]),
        ("request", RETRIED[:-1]),
        ("request", [*RETRIED[:-1], status_of_dead(50, "failed", "No space left")]),
        ("request", [*RETRIED[:-1], status_of_dead(50, "cancelled", ABANDONED)]),
        ("request", [*RETRIED, status_of_dead(34, "queued")]),
        ("request", [*RETRIED, status_of_dead(34, "running")]),
        ("request", [*RETRIED, asking(36, *LISTED, job="third", code=1, errors="no leader")]),
        ("request", [*RETRIED, asking(36, *LISTED, job="dead", code=1, errors="no leader")]),
        ("request", [*RETRIED, asking(36, *LISTED, "-u")]),
        ("request", [*RETRIED, asking(36, *LISTED, code=1, errors="nothing was done: it had other options")]),
        ("history", [takedown(22), cat(24, KEYS["new"])]),
        ("history", [takedown(22), cat(24, KEYS["old"], version=1)]),
        ("history", [takedown(22), command("rollback", 24), cat(26, KEYS["old"])]),
        ("history", [takedown(22), lift(24), cat(26, shown("new"))]),
        ("history", [takedown(22, id=2)]),
        ("history", [takedown(22), takedown(24, "list", json={"takedowns": []})]),
        ("history", [*DROPPED, cat(38, KEYS["old"])]),
        ("history", [*KEPT_HIDDEN, cat(38, [key for key in MERGED if key not in HIDDEN])]),
        ("hold-up", [at(0, "only_hold_ups"), failure("n1 did not answer")]),
        ("hold-up", [at(0, "only_hold_ups"), *struck("cut_off", 0, 1), failure("the bound cannot pay")]),
        ("hold-up", [at(0, "only_hold_ups"), *struck("reset_connections", 0, 1), failure("it cannot pay")]),
        ("hold-up", [at(0, "only_hold_ups"), failure("the client went away")]),
        ("hold-up", [at(0, "only_hold_ups"), *MISSED_ITS_TABLE]),
        ("hold-up", [at(0, "only_hold_ups"), *MADE_AGAIN, *MISSED_ITS_TABLE]),
        ("report", [failure("", bytes={"sort": 2 * BOUND})]),
        ("damage", [*ROTTED, damage("n1/data/1f/segment-12 fails its checksum")]),
        ("report", [report(distinguishing_prefix_sum=PREFIX_SUM + 1)]),
        ("report", merged(distinguishing_prefix_sum=naive_prefix_sum(KEYS["more"]))),
        ("report", merged(changed={"added": 1, "removed": 0})),
        ("report", [report(dropped={"duplicates": 1})]),
        ("report", [report(bytes=OVER)]),
        ("report", [*struck("pause_node", 0.2, 5), blaming(bytes=OVER)]),
        ("report", [*restarted(0.2, 50), blaming(bytes=OVER)]),
        ("report", [*restarted(45, 50), blaming(bytes=OVER)]),
        ("report", [*restarted(0.2, 50), report(bytes=OVER)]),
        ("report", [*restarted(0.2, 0.5), report(bytes=OVER)]),
        ("report", replicated(0.9)),
        ("report", replicated(1.2)),
        ("report", [report(), report(parts=2)]),
        ("report", [report(per_node=[{"name": "n0", "peak_memory_bytes": (64 << 20) + 1}])]),
        ("crash", [report(crash_free=False)]),
        ("crash", [blaming()]),
        ("crash", [*restarted(0.2, 0.5), blaming("n2")]),
        ("crash", [*restarted(-50, -40), blaming()]),
        ("crash", [*restarted(-5, -4), at(-3, "all_up"), blaming()]),
        ("crash", [*restarted(2, 3), blaming()]),
        ("crash", [*struck("slow_down", 0.2, 5), blaming()]),
        ("crash", [*struck("pause_node", 0.2, 5), blaming(seconds=30)]),
        ("crash", [blaming() | {"job": "failed", "json": blaming(state="failed")["json"]}]),
        ("damage", [*struck("power_loss", 2, 3), damage("fails its checksum")]),
        ("damage", [*struck("fail_fsync", 2, 9), damage("fails its checksum")]),
        ("damage", [*struck("rot_data", 6, 7), damage("fails its checksum")]),
        ("parts", [command("ls", 2, json={"job": "old", "parts": [{"keys": 1, "bytes": 1}]})]),
        ("progress", [cat(2, [], code=1, errors="cannot read", must_succeed=True)]),
        ("progress", [takedown(22), overtaken(24, KEYS["new"][:9])]),
        ("progress", [takedown(22, table="other"), overtaken(22, KEYS["new"][:9])]),
        ("progress", [takedown(22, removed=[b"no key".hex()]), overtaken(22, KEYS["new"][:9])]),
        ("progress", [takedown(22, removed=[KEYS["new"][0].hex()]), overtaken(22, KEYS["new"][:-1])]),
        ("progress", [takedown(22), overtaken(22, [], "--prefix", "no key")]),
        ("history", [takedown(22, removed=[KEYS["old"][-1].hex()]), overtaken(22, [])]),
        ("progress", [{"kind": "exit", "end": 50, "node": "n0", "code": -6, "log": ""}]),
    ],
)
def test_a_forged_record_is_caught(promise, events):
    assert promise in {finding.partition(":")[0] for finding in Checker(HISTORY + events).check()}


@pytest.mark.parametrize(("part", "is_excused"), [("0", False), ("1", True)])
def test_a_takedown_excuses_only_a_read_of_its_part(part, is_excused):
    parts = [{"keys": len(keys), "bytes": len(as_text(keys))} for keys in (KEYS["new"][:9], KEYS["new"][9:])]
    listing = command("ls", 20.5, json={"job": "new", "parts": parts})
    events = [listing, takedown(22, removed=[KEYS["new"][-1].hex()]), overtaken(22, [], "--part", part)]
    assert (Checker(HISTORY + events).check() == []) == is_excused


@pytest.mark.parametrize(
    ("table", "hidden", "name", "is_excused"),
    [("t", b"c", "t", True), ("t", b"c", "v", True), ("u", b"c", "t", False), ("t", b"a", "t", False)],
)
def test_a_patron_is_excused_only_by_a_takedown_of_a_key_that_was_still_due(table, hidden, name, is_excused):
    whole = ledger.Ledger({1: ledger.Version([b"a", b"b", b"c"])}, current=1)
    books = {"t": whole, "u": whole, "v": ledger.Ledger(members=("t",))}
    later = books | {table: replace(whole, takedowns={1: ledger.Hiding((hidden,))})}
    entries = [ledger.Entry(0, 0, books, "the start"), ledger.Entry(2, 3, later, "the takedown")]
    read = ledger.Read(1, 5, "cat", lambda now: ledger.shown(now, name), 2, ledger.digest_of(b"a\n"), False)
    assert ledger.was_overtaken(entries, read, [name]) == is_excused
    assert not ledger.was_overtaken(entries, read._replace(start=4), [name])


@pytest.mark.parametrize("bug", BUGS)
def test_each_planted_bug_still_fits_the_source(bug):
    name, changes = BUGS[bug]
    assert all(old in (REPOSITORY / "src" / name).read_text() for old in changes)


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
