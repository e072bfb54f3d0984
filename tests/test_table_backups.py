"""`backup` and `restore`, in a folder and on a real S3 server."""

import json
import random
import re
import shutil
import threading
from collections import Counter

import pytest
from cluster_fixture import Cluster, run, wait_until
from http_client import Api
from s3_fixture import BUCKET, Minio, Proxy, node_environment

ROOT = f"s3://{BUCKET}/out"
both_kinds = pytest.mark.parametrize("kind", ["folder", "s3"])
on_s3 = pytest.mark.parametrize("kind", ["s3"])


def as_text(keys):
    return b"".join(key + b"\n" for key in keys)


def flipped(data):
    middle = len(data) // 2
    return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :]


def hex_digits(dice, count):
    return dice.randbytes(count // 2).hex().encode()


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    """Four nodes that may write backups and read them, and three with other secrets that may only read."""
    folder = tmp_path_factory.mktemp("backups")
    (folder / "out").mkdir()
    reads = ["--input-root", ROOT, "--input-root", folder / "out"]
    writes = ["--output-root", ROOT, "--output-root", folder / "out"]
    with Minio(folder / "minio") as minio, Proxy(minio) as proxy:
        env = node_environment(proxy.endpoint)
        with Cluster(folder / "a", env=env, options=reads + writes) as first:
            with Cluster(folder / "b", nodes=3, env=env, options=reads) as second:
                yield first, second, proxy, folder / "out"


class Story:
    """A table on the first cluster, a model of its keys, and a place for its backups."""

    def __init__(self, sites, name, kind):
        self.first, self.second, self.proxy, root = sites
        self.name, self.on_s3, self.folder = name, kind == "s3", root / name
        self.place = f"{ROOT}/{name}" if self.on_s3 else self.folder
        self.dice = random.Random(1)
        self.unused = run("gen", "urls", "--bytes", "12M").stdout.splitlines()
        self.dice.shuffle(self.unused)
        self.keys = Counter(self.take(len(self.unused) * 2 // 3))
        self.submit("--part-size", "200K", "--keep", 3)

    def take(self, count):
        return [self.unused.pop() for _ in range(count)]

    def text(self):
        return as_text(sorted(self.keys.elements()))

    def submit(self, *options):
        self.first.run("submit", self.name, "--mirror", "before-commit", *options, stdin=self.text())

    def night(self, verb="merge", percent=1):
        added = self.take(self.keys.total() * percent // 100)
        removed = self.dice.sample(sorted(self.keys.keys() - added), 50) if verb == "merge" else []
        (listed := self.first.inputs / self.name).write_bytes(as_text(removed))
        self.first.run(verb, self.name, *(["--remove", listed] if removed else []), stdin=as_text(added))
        self.keys.update(added)
        for key in removed:
            del self.keys[key]

    def files(self):
        if self.on_s3:
            minio = self.proxy.minio
            return {key.split("/", 2)[2]: minio.get(key) for key in minio.keys(f"out/{self.name}/")}
        paths = [path for path in self.folder.rglob("*") if path.is_file()]
        return {str(path.relative_to(self.folder)): path.read_bytes() for path in paths}

    def pieces(self, number):
        """The names of those that this backup wrote."""
        return sorted(name for name in self.files() if re.fullmatch(rf"files/(?!0+-)\w+-{number}-\w+", name))

    def put(self, name, data):
        if self.on_s3:
            self.proxy.minio.put(f"out/{self.name}/{name}", data)
        else:
            (self.folder / name).write_bytes(data)

    def back_up(self, *options):
        """Returns the bytes of the new files."""
        before = self.files()
        self.said = self.first.run("backup", self.name, self.place, *options).stderr.decode()
        return sum(len(data) for name, data in self.files().items() if name not in before)

    def versions(self):
        return [one["version"] for one in self.second.json("backup", "list", self.place, "--json")["backups"]]

    def restore(self, *options, on=None):
        """Returns the table's text."""
        self.proxy.requests.clear()
        (on or self.second).run("restore", self.name, self.place, *options)
        self.fetched = {path.split("/", 4)[-1] for method, path, _ in self.proxy.requests if method == "GET"}
        return (on or self.second).run("cat", self.name).stdout

    def fetched_bytes(self):
        return sum(len(data) for name, data in self.files().items() if name in self.fetched)

    def refusal(self, *words, on=None):
        done = (on or self.second).run(*words, check=False)
        assert done.returncode == 1, done.stderr
        return done.stderr.decode()


@pytest.fixture
def kind():
    return "folder"


@pytest.fixture
def story(sites, tmp_path, kind):
    sites[2].reset()
    return Story(sites, tmp_path.name, kind)


def last_report(cluster, table):
    return cluster.json("job", "report", cluster.json("versions", table, "--json")["versions"][-1]["job"])


@both_kinds
def test_another_cluster_gives_the_same_answers_and_builds_on_them(story):
    story.night()
    story.back_up()
    assert story.restore() == (backed_up := story.text())
    original, restored = (last_report(site, story.name) for site in (story.first, story.second))
    for field in ("keys", "distinguishing_prefix_sum"):
        assert restored[field] == original[field]
    assert restored["bytes"]["sort"] < 200_000 and restored["mirror_state"] == "done"
    assert story.second.json("versions", story.name, "--json")["keep"] == 3
    assert max(part["bytes"] for part in story.second.json("ls", story.name, "--json")["parts"]) <= 200 << 10
    story.second.run("verify", story.name)

    story.first = story.second
    story.night()
    story.keys.update(story.take(500))
    story.submit()
    assert last_report(story.second, story.name)["changed"] == {"added": 500, "removed": 0}
    story.night("append")
    assert story.second.run("cat", story.name).stdout == story.text()
    assert story.restore("--discard-appended") == backed_up


@on_s3
def test_a_night_costs_its_changes_both_ways_whatever_the_cluster_rewrites(story):
    whole = story.back_up()
    texts = {1: story.restore()}
    for night in ("merge", "appends", "from scratch", "merge", "none"):
        if night == "merge":
            story.night()
        if night == "appends":
            story.night("append")
            story.first.run("append", story.name, stdin=b"one\none\n")
            story.keys[b"one"] += 2
        if night == "from scratch":
            story.keys.update(story.take(800))
            story.submit("--from-scratch", "--discard-appended", "--keep", 1)
        assert story.back_up() < 0.03 * whole, night
        assert story.restore() == story.text()
        assert story.fetched_bytes() < 0.06 * whole, night  # with the model
        texts[story.versions()[-1]] = story.text()
    assert story.versions() == list(texts)
    for version, text in texts.items():
        assert story.restore("--version", version) == text


@on_s3
def test_a_table_that_was_rolled_back_fetches_only_what_it_lacks(story):
    whole = story.back_up()
    story.night()
    story.back_up()
    story.first.run("rollback", story.name)
    assert story.restore(on=story.first) == story.text()
    assert story.fetched_bytes() < 0.06 * whole


def test_the_newest_takedowns_hide_keys_of_any_version_and_the_keys_stay_stored(story):
    story.back_up()
    first_text, keys = story.text(), sorted(story.keys)
    (listed := story.first.inputs / "hidden").write_bytes(as_text(keys[::12]))  # needs several pieces
    for words in (["--keys", listed], ["--prefix", keys[-1].decode(), "--reason", "why"], ["--prefix", "h"]):
        story.first.run("takedown", "add", story.name, *words)
    story.first.run("takedown", "lift", story.name, 3)
    story.night()
    story.back_up()
    story.second.run("submit", story.name, stdin=b"a\n")
    story.second.run("takedown", "add", story.name, "--keys", "-", stdin=keys[1])
    hidden = {*keys[::12], keys[1], keys[-1]}
    for _ in range(2):
        assert story.restore("--version", 1) == as_text(k for k in first_text.splitlines() if k not in hidden)
    takedowns = story.second.json("takedown", "list", story.name, "--json")["takedowns"]
    assert [one["reason"] for one in takedowns] == ["", "", "why"]
    for one in takedowns:
        story.second.run("takedown", "lift", story.name, one["id"])
    assert story.second.run("cat", story.name).stdout == first_text
    story.first.run("restore", "twin", story.place)
    assert story.first.run("cat", "twin").stdout == story.first.run("cat", story.name).stdout


def test_restored_appends_are_guarded_but_a_second_site_follows(story):
    story.back_up()
    story.restore()
    for _ in range(2):
        story.night("append")
        story.back_up()
        assert story.restore() == story.text()
    story.second.run("merge", story.name, stdin=b"merged\n")
    earlier = ["restore", story.name, story.place, "--backup", 2]
    for words in (earlier, ["rollback", story.name, 2], ["submit", story.name, "/dev/null"]):
        assert "--discard-appended" in story.refusal(*words)
    story.second.run("rollback", story.name)
    story.submit("--discard-appended")
    story.back_up()
    assert story.restore() == story.text()


def test_a_restore_that_a_guard_refuses_changes_nothing(story):
    story.first.run("takedown", "add", story.name, "--prefix", "zz")
    story.back_up()
    story.second.run("append", story.name, stdin=b"zz\n")
    assert "--discard-appended" in story.refusal("restore", story.name, story.place)
    story.second.run("append", "larger", stdin=story.text() + b"zz\n" * 5000)
    words = ["restore", "larger", story.place, "--discard-appended", "--max-shrink", 1]
    assert "would shrink" in story.refusal(*words)
    assert story.second.json("takedown", "list", "larger", "--json")["takedowns"] == []
    assert "no such backup" in story.refusal("restore", story.name, story.place, "--version", 9)
    assert "has no backup" in story.refusal("restore", story.name, f"{story.place}-absent")
    assert "input roots" in story.refusal("restore", story.name, story.first.inputs)
    assert "output roots" in story.refusal("backup", story.name, story.place)
    assert story.second.run("cat", story.name).stdout == b"zz\n"
    assert story.restore("--discard-appended") == story.text()
    story.first.run("submit", "other", stdin=b"a\n")
    assert f"of table {story.name}" in story.refusal("backup", "other", story.place, on=story.first)


@pytest.mark.parametrize("harm", ["flip", "delete"])
def test_damage_to_any_kind_of_file_fails_a_restore_by_name(story, harm):
    story.first.run("takedown", "add", story.name, "--prefix", "zz")
    story.back_up()
    story.night()
    story.back_up("--keep", 1)
    files = story.files()
    pieces = {
        name.split("-")[1]: name for name in files if name.startswith("files/") and "0" * 16 not in name
    }
    for name in [*pieces.values(), *(name for name in files if "0" * 16 + "-" in name), "index-2"]:
        data, path = bytearray(files[name]), story.folder / name
        data[len(data) // 2] ^= 1
        path.write_bytes(data) if harm == "flip" else path.unlink()
        assert name in story.refusal("restore", story.name, story.place)
        path.write_bytes(files[name])
    assert "no table" in story.refusal("cat", story.name)

    path = story.folder / pieces["1"]
    path.write_bytes(bytes(path.stat().st_size)) if harm == "flip" else path.unlink()
    story.back_up()
    assert "warning" in story.said
    assert story.restore() == story.text()


@pytest.mark.parametrize("is_lifted", [False, True])
def test_a_lost_list_of_takedowns_is_written_anew_only_if_all_are_in_force(story, is_lifted):
    story.first.run("takedown", "add", story.name, "--prefix", "zz", "--reason", "the first order")
    story.back_up()
    (name,) = (name for name, data in story.files().items() if b"the first order" in data)
    (story.folder / name).unlink()
    story.first.run("takedown", "add", story.name, "--prefix", "zzz")
    if is_lifted:
        story.first.run("takedown", "lift", story.name, 1)
        done = story.first.run("backup", story.name, story.place, check=False)
        assert done.returncode == 1 and name.encode() in done.stderr and b"takedowns" in done.stderr
    else:
        story.back_up()
        assert story.restore() == story.text()


@pytest.mark.parametrize(
    "kind, harm", [("s3", "flip"), ("folder", "flip"), ("folder", "cut"), ("folder", "lengthen")]
)
def test_a_backup_builds_on_no_file_that_was_altered(story, harm):
    whole = story.back_up()
    for number in (1, 4):  # a first piece, and then one of changes
        story.night()
        story.back_up()
        name = story.pieces(number)[0]
        data = story.files()[name]
        story.put(name, {"flip": flipped(data), "cut": data[:-1], "lengthen": data + b"x"}[harm])
        assert story.back_up() < whole / 4
        assert "warning" in story.said and name.split("-")[0] in story.said
        assert story.restore("--from-scratch") == story.text()


@on_s3
@pytest.mark.parametrize("harm", ["rots", "is unreadable"])
@pytest.mark.parametrize("options", [[], ["--quick"]])
def test_damage_that_the_store_does_not_show_is_mended(story, harm, options):
    story.back_up()
    pieces, reads = story.pieces(1), Counter[str]()

    def spoil(request):
        name = request.path.split("/", 4)[-1]
        reads[name] += request.command == "GET"
        if request.command == "GET" and name == pieces[0]:
            status, headers, data = request.forward()
            return (status, headers, flipped(data)) if harm == "rots" else (403, {}, b"")
        return None

    story.proxy.meddle = spoil
    nights = []  # whether it warned, and how often it read the pieces
    for _ in range(30 if options else 1):
        reads.clear()
        said = story.first.run("backup", story.name, story.place, *options).stderr
        nights.append((b"warning" in said, sum(reads[name] for name in pieces)))
        assert b"warning" not in said or all(reads[name] for name in pieces)
        assert (b"has not read" in said) != (b"warning" in said)
    assert [count < 2 * len(pieces) for warned, count in nights if warned] == [True]
    assert sum(count for warned, count in nights if not warned) <= len(pieces)
    assert story.restore() == story.text()


@on_s3
def test_a_round_of_quick_backups_reads_every_piece(story):
    story.back_up()
    pieces, reads = story.pieces(1), Counter[str]()

    def count(request):
        reads[request.path.split("/", 4)[-1]] += request.command == "GET"

    story.proxy.meddle = count
    for _ in range(30):
        story.first.run("backup", story.name, story.place, "--quick")
    assert all(reads[name] for name in pieces) and sum(reads[name] for name in pieces) < 2 * len(pieces)


def test_long_starts_of_ranges_are_stored_once(story):
    story.keys = Counter(b"x" * 100_000 + hex_digits(story.dice, 20_000) for _ in range(200))
    story.submit("--from-scratch")
    for _ in range(2):
        story.back_up()
        assert story.restore() == story.text()
        story.keys[key := b"x" * 100_000 + hex_digits(story.dice, 10)] += 1
        story.first.run("merge", story.name, stdin=key)
    assert len(story.pieces(1)) > 3
    assert sum(len(data) > 200_000 for name, data in story.files().items() if "0" * 16 + "-2-" in name) == 0


@both_kinds
def test_keep_frees_what_no_kept_backup_needs(story):
    whole, texts = story.back_up(), {}
    for version in (2, 3, 4):
        story.night()
        texts[version] = story.text()
        story.back_up("--keep", 2)
    story.back_up("--keep", 2)
    assert story.versions() == [3, 4]
    for version in (3, 4):
        assert story.restore("--version", version, "--from-scratch") == texts[version]
    story.keys = Counter(story.take(2000))
    story.submit()
    story.back_up("--keep", 1)
    assert sum(map(len, story.files().values())) < whole / 8
    assert story.restore() == story.text()


def test_a_table_may_be_empty_and_grow_and_have_any_keys(story):
    keys, story.keys = story.keys, Counter()
    story.submit("--allow-empty")
    odd = Counter({b"": 3, b"\0\r": 1, b"\xff" * (1 << 20): 2, b"many": 100_000})
    for story.keys in (Counter(), odd, odd + keys, keys + Counter({b"many": 7})):
        story.submit("--allow-empty")
        story.back_up()
        assert story.restore() == story.text()
    assert last_report(story.second, story.name)["ranges"] > 3


def test_a_chain_that_is_worn_out_starts_anew(story):
    story.keys = Counter(story.take(10))
    story.submit()
    for night in range(12):  # long keys wear it out soonest
        story.keys[key := b"%d" % night + b"x" * 900_000] += 1
        story.first.run("append", story.name, stdin=key)
        story.back_up("--keep", 1)
        assert len(story.files()) < 12
    assert story.restore() == story.text()


@on_s3
def test_a_server_need_not_have_conditional_writes(story):
    story.proxy.meddle = lambda request: (501, {}, b"") if "If-None-Match" in request.headers else None
    for _ in range(2):
        story.night()
        story.back_up("--keep", 1)
    assert story.restore() == story.text()


@on_s3
@pytest.mark.parametrize("rivals", [1, 2])
def test_a_backup_that_is_overtaken_starts_again_and_spoils_none(story, rivals):
    story.back_up()
    story.night()
    held, released = threading.Event(), threading.Event()

    def hold_index(request):
        if request.command == "PUT" and request.path.endswith("/index-2") and not held.is_set():
            held.set()
            released.wait(25)

    story.proxy.meddle = hold_index
    slow = story.first.start("backup", story.name, story.place, "--keep", 1)
    assert held.wait(60)
    for _ in range(rivals):
        story.first.run("backup", story.name, story.place, "--keep", 1, "--from-scratch")
    story.night()
    released.set()
    assert slow.wait(60) == 0, slow.stderr.read()
    assert story.restore() == story.text()


@on_s3
def test_a_backup_that_was_killed_is_unseen_and_the_same_command_finishes_it(story):
    released = threading.Event()

    def receipts():
        return [
            path for method, path, _ in story.proxy.requests if method == "PUT" and path.endswith(".done")
        ]

    def stall(request):
        if request.command == "PUT" and not request.path.endswith(".done") and len(receipts()) >= 4:
            released.wait(25)

    story.proxy.meddle = stall
    backup = story.first.start("backup", story.name, story.place)
    wait_until(lambda: sum(name.endswith(".done") for name in story.files()) >= 4, "some spans")
    backup.kill()
    finished = receipts()
    released.set()
    assert story.versions() == []
    story.proxy.reset()
    story.back_up()
    assert receipts() and not set(receipts()) & set(finished)
    assert story.restore() == story.text()


@on_s3
@pytest.mark.parametrize("options", [[], ["--from-scratch"]])
def test_failed_tries_are_built_on_unless_they_have_keys_that_must_go(story, options):
    story.proxy.meddle = lambda request: (403, {}, b"") if request.path.endswith("/index-1") else None
    for verb in ("append", "merge"):
        story.refusal("backup", story.name, story.place, *options, on=story.first)
        story.night(verb)
    story.proxy.reset()
    drafts = set(story.pieces(1))
    story.back_up(*options)
    assert (drafts <= set(story.pieces(1))) != bool(options)
    assert story.restore() == story.text()
    story.night()
    story.back_up()
    assert "warning" not in story.said and story.restore("--from-scratch") == story.text()


@on_s3
def test_a_resumed_backup_takes_over_no_damaged_file(story):
    story.proxy.meddle = lambda request: (403, {}, b"") if request.path.endswith("/index-1") else None
    story.refusal("backup", story.name, story.place, on=story.first)
    story.proxy.reset()
    files = story.files()
    for name in [story.pieces(1)[0], *(name for name in files if re.fullmatch(r"files/0+-1-\w+", name))]:
        story.put(name, flipped(files[name]) if files[name] else b"x")
    story.back_up()
    assert story.restore() == story.text()


@on_s3
def test_a_restore_outlives_its_client_and_its_leader(story):
    story.back_up()
    released, leader = threading.Event(), story.second.leader()

    def stall(request):
        if request.path.endswith(piece):
            released.wait(25)

    piece = max(name for name in story.files() if name.startswith("files/"))
    story.proxy.meddle = stall
    job = story.second.run("restore", story.name, story.place, "--detach").stdout.decode().strip()
    wait_until(lambda: list(story.second.folder.glob(f"n*/data/{job}/segment-*")), "a segment")
    story.second.restart(leader)
    assert "no table" in story.refusal("cat", story.name)
    released.set()
    story.second.run("job", "wait", job)
    assert story.second.run("cat", story.name).stdout == story.text()


@on_s3
def test_takedowns_wait_for_a_commit_and_are_added_once(story):
    story.first.run("takedown", "add", story.name, "--prefix", "zz")
    story.back_up()
    story.second.run("submit", story.name, stdin=b"zz\n")
    released, piece = threading.Event(), story.pieces(1)[0]

    def stall(request):
        if request.path.endswith(piece):
            released.wait(60)

    story.proxy.meddle = stall
    words = "restore", story.name, story.place, "--detach"
    jobs = [story.second.run(*words).stdout.decode().strip() for _ in range(3)]
    story.second.run("job", "cancel", jobs[0])
    story.second.restart(story.second.leader())
    assert story.second.run("cat", story.name).stdout == b"zz\n"
    released.set()
    for job in jobs[1:]:
        story.second.run("job", "wait", job)
    takedowns = story.second.json("takedown", "list", story.name, "--json")["takedowns"]
    assert [one["prefixes"] for one in takedowns] == [["zz"]]


def test_a_restore_mends_a_table_whose_copies_have_rotted(story):
    story.back_up()
    story.restore()
    job = last_report(story.second, story.name)["job"]
    segments = sorted(story.second.folder.glob(f"n*/data/{job}/segment-*"), key=lambda path: path.name)
    for path in segments[:3]:  # both copies of one range, and one of another
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"rot")
    assert story.restore() == story.text()
    story.second.run("verify", f"{story.name}@2")


def test_over_http_a_token_must_be_for_both_tables(story):
    first, second, place = Api(story.first), Api(story.second), f"place={story.place}"
    made = first.call("POST", f"/v1/tables/{story.name}/backup?{place}&keep=1")
    assert (made["version"], made["keys"]) == (1, story.keys.total())
    shutil.copytree(story.folder, f"{story.folder}-moved")
    assert second.get(f"/v1/backups?{place}-moved")["table"] == story.name
    target = f"/v1/tables/copy/restore?{place}-moved&version=1&request_id=once"
    job = second.run_job("POST", target, None)
    assert job["state"] == "committed", json.dumps(job)
    assert second.run_job("POST", target, None)["job"] == job["job"]
    assert story.second.run("cat", "copy").stdout == story.text()
    first.call("POST", f"/v1/tables/{story.name}/backup?place=relative", status=400)
    second.token = (
        story.second.run("token", "create", "--allow", "write", "--table", "copy").stdout.decode().strip()
    )
    second.call("POST", f"/v1/tables/copy/restore?{place}", status=403)
    second.get(f"/v1/backups?{place}", status=403)
