"""Later nights: `merge`, removals, and rebuilds that reuse the table's current version."""

import ctypes
import gzip
import os
import random
import subprocess
import time
from collections import Counter

import pytest
from cluster_fixture import PIN_SECONDS, freeze_when, wait_until
from http_client import Api
from placed_input import OVERHEAD_BYTES, deal, report_of
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, odd_keys, read


def pages(count, seed=1):
    """URL keys that are too random to pack, so that sending them again shows."""
    rng = random.Random(seed)
    return [b"org,host%d)/%s" % (rng.randrange(50), rng.randbytes(45).hex().encode()) for _ in range(count)]


class Nights:
    """One table, its input files, and the multiset that it must hold."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.folder = cluster.inputs / name
        self.folder.mkdir()
        self.keys = []

    def write(self, stem, keys, pack=False):
        """Deals the keys into one file for each node."""
        for node, share in enumerate(deal(keys, self.cluster.nodes)):
            text = as_lines(share)
            (self.folder / f"n{node}.{stem}").write_bytes(gzip.compress(text, mtime=0) if pack else text)

    def words(self, source, stem="*"):
        files = sorted(self.folder.glob(f"n*.{stem}"))
        return {
            "local": ["--local", self.folder / f"{{node}}.{stem}"],
            "shared": ["--shared", self.folder / f"n*.{stem}"],
            "client": files,
        }[source]

    def run(self, command, words, keys, stdin=b""):
        """Runs a job whose whole input, after removals, is `keys`, and checks everything about it."""
        done = self.cluster.run(command, self.name, *words, stdin=stdin)
        self.cluster.run("job", "wait", job_of(done), "--mirrored", check="--mirror=never" not in words)
        report = report_of(self.cluster, job_of(done))
        before, self.keys = self.keys, sorted(set(keys) if "-u" in words else keys)
        same = read(self.cluster, self.name) == self.keys
        assert same, "the table holds other keys than its input"
        assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(keys)
        assert report["keys"] + sum(report["dropped"].values()) == report["input_keys"]
        bound = 2 * report["distinguishing_prefix_sum"] + OVERHEAD_BYTES * self.cluster.nodes
        assert report["bytes"]["sort"] <= bound
        if report["base_version"]:
            changed = report["changed"]
            assert changed["added"] - changed["removed"] == len(self.keys) - len(before)
        return report

    def submit(self, keys, *options, source="local"):
        return self.run("submit", [*self.words(source), *options], keys)

    def rewrite(self, keys, *options, source="local", kept=None):
        self.write("keys", keys)
        return self.submit(keys if kept is None else kept, *options, source=source)

    def merge(self, added, *options, kept=None):
        return self.run("merge", options, self.keys + added if kept is None else kept, stdin=as_lines(added))


@pytest.fixture
def nights(shared_cluster, tmp_path):
    return Nights(shared_cluster, tmp_path.name)


def share_sent(report, *kinds):
    kinds = kinds or ("sort", "replication", "mirror", "load")
    return sum(report["bytes"][kind] for kind in kinds) / report["input_bytes"]


@pytest.mark.parametrize("source", ["local", "shared", "client"])
@pytest.mark.parametrize("pack", [False, True])
def test_only_new_files_are_sorted(nights, source, pack):
    old, new = pages(100_000), pages(2000, seed=2)
    nights.write("old", old, pack)
    assert share_sent(nights.submit(old, source=source)) > 0.4
    nights.write("new", new, pack)
    report = nights.submit(old + new, source=source)
    assert (report["base_version"], report["files_reused"]) == (1, 4)
    assert report["changed"] == {"added": 2000, "removed": 0}
    assert report["input_bytes"] == len(as_lines(old + new))
    assert share_sent(report) < 0.06
    report = nights.submit(old + new, source=source)
    assert (report["files_reused"], report["changed"]["added"]) == (8, 0)
    assert share_sent(report) < 0.01


def test_files_are_known_on_whichever_node(nights):
    keys = pages(20_000)
    nights.rewrite(keys)
    (nights.folder / "n0.keys").rename(nights.folder / "n3.moved")
    (nights.folder / "n1.keys").rename(nights.folder / "n0.other")
    (nights.folder / "n1.empty").touch()
    assert nights.submit(keys)["files_reused"] == 4


def test_a_file_that_is_there_twice_counts_twice(nights):
    keys = pages(20_000)
    nights.rewrite(keys)
    (nights.folder / "n2.copy").write_bytes((nights.folder / "n0.keys").read_bytes())
    nights.submit(keys + keys[::4])
    (nights.folder / "n2.copy").unlink()
    nights.submit(keys)


def test_size_and_time_do_not_identify_a_file(nights):
    keys = pages(20_000)
    nights.rewrite(keys)
    path = nights.folder / "n0.keys"
    before = path.stat()
    keys[0] = keys[0][:-1] + b"!"
    with path.open("r+b") as file:
        file.write(keys[0])
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert nights.submit(keys)["changed"] == {"added": 1, "removed": 1}


@pytest.mark.parametrize("source", ["local", "shared"])
def test_only_new_keys_are_sent_wherever_the_old_ones_went(nights, source):
    keys = pages(100_000)
    nights.rewrite(keys, source=source)
    keys = keys[1000:] + pages(2000, seed=2)
    random.Random(1).shuffle(keys)
    report = nights.rewrite(keys, source=source)
    assert report["changed"] == {"added": 2000, "removed": 1000}
    assert share_sent(report) < 0.06
    assert read(nights.cluster, f"{nights.name}@1") == sorted(pages(100_000))


def is_read_by(action, path):
    libc, in_access = ctypes.CDLL(None), 1
    with open(libc.inotify_init1(os.O_NONBLOCK), "rb") as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(path), in_access) >= 0
        action()
        return bool(events.read())


def test_old_files_are_read_again_only_once_they_change(nights):
    nights.write("keys", keys := pages(20_000))
    path = nights.folder / f"n{nights.cluster.nodes - 1}.keys"
    wait_until(lambda: time.time() > path.stat().st_ctime + 2, "the files to be old enough")
    assert is_read_by(lambda: nights.submit(keys), path)
    remembers = subprocess.check_output(["stat", "-fc", "%T", path]).strip() in (b"ext2/ext3", b"xfs")
    assert is_read_by(lambda: nights.submit(keys), path) != remembers

    status, key = path.stat(), path.read_bytes().split(b"\n")[0]
    with path.open("r+b") as file:
        file.write(b"X")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    wait_until(lambda: time.time() > path.stat().st_ctime + 2, "the edit to be old enough")
    keys[keys.index(key)] = b"X" + key[1:]
    assert nights.submit(keys)["changed"] == {"added": 1, "removed": 1}


def test_a_dataset_is_compared_key_by_key(nights):
    for keys in [pages(50_000), pages(50_000)[500:] + pages(1000, seed=2)]:
        nights.cluster.run("load", nights.name + "-data", stdin=as_lines(keys))
        report = nights.run("submit", ["--dataset", nights.name + "-data"], keys)
    assert report["changed"] == {"added": 1000, "removed": 500}
    assert share_sent(report, "sort", "replication", "mirror") < 0.08


@pytest.mark.parametrize("source", ["local", "client"])
def test_a_dataset_that_is_loaded_again_keeps_its_files(nights, source):
    cluster, name = nights.cluster, nights.name + "-data"

    def listing(dataset=name):
        return next(each for each in cluster.json("ls", "--json")["datasets"] if each["name"] == dataset)

    def load_and_submit(keys):
        said = cluster.run("load", name, *nights.words(source)).stderr.decode()
        listed = listing()
        assert f"{len(keys):,} lines" in said
        assert (listed["keys"], listed["at_risk"]) == (len(keys), 0)
        return nights.run("submit", ["--dataset", name], keys), listed["stored_bytes"]

    nights.write("old", old := pages(50_000))
    _, first_bytes = load_and_submit(old)
    nights.write("new", new := pages(1000, seed=2))
    for reused in [cluster.nodes, 2 * cluster.nodes, 2 * cluster.nodes]:
        report, stored_bytes = load_and_submit(old + new)
        assert report["files_reused"] == reused
        assert share_sent(report) < 0.05
        assert first_bytes < stored_bytes < 1.2 * first_bytes
    # A load pins the one before it. Those pins have lapsed once a later one's has.
    cluster.run("load", name + "-other", *nights.words(source))
    pattern = f"{listing(name + '-other')['job']}/chunk-*"
    chunks = [path for node in range(cluster.nodes) for path in cluster.dir(f"n{node}").rglob(pattern)]
    cluster.run("load", name + "-other", *nights.words(source, "new"))
    wait_until(lambda: chunks and not any(map(os.path.exists, chunks)), "replaced chunks to go", timeout=120)
    nights.run("submit", ["--dataset", name, "--from-scratch"], old + new)
    nights.write("old", old[500:])
    report, _ = load_and_submit(old[500:] + new)
    assert (report["files_reused"], report["changed"]) == (0, {"added": 0, "removed": 500})


def test_new_keys_and_from_scratch_use_no_base(nights):
    first = nights.rewrite(pages(50_000))
    new, asked = nights.rewrite(pages(50_000, seed=2)), nights.submit(nights.keys, "--from-scratch")
    assert (new["base_unused"], asked["base_unused"]) == ("most keys are new", "")
    for report in [new, asked]:
        assert report["base_version"] == 0
        assert share_sent(report) < 1.05 * share_sent(first)


def test_counts_and_options_may_differ_from_the_base(nights):
    keys = pages(5000) * 3
    nights.rewrite(keys)
    keys = keys[2000:]
    assert nights.rewrite(keys)["changed"] == {"added": 0, "removed": 2000}
    assert nights.submit(keys, "-u")["dropped"]["duplicates"] == 8000
    assert nights.submit(keys, "-u")["dropped"]["duplicates"] == 8000
    assert nights.submit(keys)["changed"] == {"added": 8000, "removed": 0}
    header = [b" CDX N b a"] * 4
    nights.write("header", header)
    nights.submit(keys, "--skip-cdx-header")
    nights.submit(keys, "--skip-cdx-header")
    nights.submit(keys + header)
    nights.submit(keys, "--skip-cdx-header", "--part-size=20K")


def test_a_rebuild_cannot_bring_a_takedown_back(nights):
    keys = pages(20_000) + odd_keys(500)
    gone = {*keys[:100], b"", b"absent"}
    listed = nights.folder / "takedowns"
    listed.write_bytes(as_lines(gone))
    options = ["--remove", listed, "--remove-prefix", "org,host7)", "--remove-prefix", "org,host7)/a"]
    kept = [key for key in keys if key not in gone and not key.startswith(b"org,host7)")]
    for _ in range(2):
        report = nights.rewrite(keys, *options, kept=kept)
        assert report["dropped"]["removed"] == len(keys) - len(kept)
    nights.submit(keys)
    nights.merge([keys[0], b"new"], *options, kept=[*kept, b"new"])
    nights.submit(keys, "--undo-removals")


def test_merge_adds_and_removes(nights):
    keys = pages(100_000)
    nights.rewrite(keys)
    report = nights.merge(pages(2000, seed=2))
    assert (report["changed"], report["input_keys"]) == ({"added": 2000, "removed": 0}, 102_000)
    assert share_sent(report) < 0.06
    nights.merge(keys[:100])
    nights.merge(keys[50:150], "-u")
    kept = [key for key in nights.keys if not key.startswith(b"org,host1")]
    nights.merge([], "--remove-prefix=org,host1", kept=kept)
    nights.write("more", pages(100, seed=3), pack=True)
    for source in ["local", "shared", "client"]:
        nights.run("merge", nights.words(source, "more"), nights.keys + pages(100, seed=3))
    nights.cluster.run("verify", nights.name)


def test_merge_needs_a_table_and_keeps_its_guards(nights):
    done = nights.cluster.run("merge", nights.name, stdin=b"key\n", check=False)
    assert done.returncode == 1 and nights.name.encode() in done.stderr
    nights.rewrite(pages(100))
    done = nights.cluster.run("merge", nights.name, "--remove-prefix=org", check=False)
    assert b"--allow-empty" in done.stderr
    nights.merge([], "--remove-prefix=org", "--allow-empty", kept=[])
    nights.merge([b"again"])


def test_merges_queue_and_none_is_lost(nights):
    nights.rewrite(pages(5000))
    batches = [pages(50, seed) for seed in range(2, 8)]
    jobs = [nights.cluster.run("merge", nights.name, "--detach", stdin=as_lines(keys)) for keys in batches]
    nights.cluster.run("job", "wait", jobs[-1].stdout.decode().strip())
    assert read(nights.cluster, nights.name) == sorted(sum(batches, nights.keys))


def test_merge_over_http(nights):
    api = Api(nights.cluster)
    nights.rewrite([b"a", b"b1", b"b2", b"c"])
    job = api.run_job("POST", f"/v1/tables/{nights.name}/merge?remove_prefix=b", b"d\na\n")
    assert job["state"] == "committed"
    assert read(nights.cluster, nights.name) == [b"a", b"a", b"c", b"d"]


def test_a_rebuild_after_a_merge_or_a_rollback_is_right(nights):
    old, new = pages(20_000), pages(400, seed=2)
    nights.write("old", old)
    nights.submit(old, "--keep=3")
    nights.merge([b"merged"])
    assert nights.submit(old)["changed"] == {"added": 0, "removed": 1}
    nights.write("new", new)
    nights.submit(old + new)
    nights.cluster.run("rollback", nights.name)
    nights.keys = sorted(old)
    report = nights.submit(old + new)
    assert (report["base_version"], report["version"], report["changed"]["added"]) == (3, 5, 400)


@pytest.mark.parametrize("seed", range(4))
def test_any_chain_of_nights_matches_a_multiset(nights, seed):
    rng = random.Random(seed)

    def some_keys():
        kind = rng.choice([pages, pages, odd_keys])
        keys = kind(rng.choice([0, 1, 100, 3000]), rng.randrange(1 << 30))
        return [b"org,host3)/" + key for key in keys] if rng.random() < 0.3 else keys

    keys = pages(20_000, seed) + odd_keys(2000, seed)
    nights.rewrite(keys, "--part-size=100K")
    for night in range(14):
        options = [option for option in ["-u", "--mirror=never", "--keep=1"] if rng.random() < 0.15]
        match rng.choice(["rewrite", "rewrite", "append", "merge", "remove"]):
            case "rewrite":
                for path in nights.folder.iterdir():
                    path.unlink()
                gone = Counter(rng.sample(keys, len(keys) // rng.choice([4, 100])))
                keys = [*(Counter(keys) - gone).elements(), *some_keys()]
                nights.rewrite(keys, "--undo-removals", *options)
            case "append":
                added = some_keys()
                nights.write(f"night{night}", added)
                keys += added
                nights.submit(keys, "--undo-removals", *options)
            case "merge":
                nights.merge(some_keys() + rng.sample(keys, 20), *options)
            case "remove":
                prefix = b"org,host%d" % rng.randrange(10)
                kept = [key for key in nights.keys if not key.startswith(prefix)]
                nights.merge([], "--remove-prefix", prefix.decode(), *options, kept=kept)
        low, high = sorted(
            rng.sample([key for key in nights.keys if key.startswith(b"org,host4)")] or [b"a"] * 2, 2)
        )
        found = read(nights.cluster, nights.name, "--from", low.decode(), "--to", high.decode())
        assert found == [key for key in nights.keys if low <= key < high]
        parts = nights.cluster.json("ls", nights.name, "--json")["parts"]
        part = rng.randrange(len(parts))
        start = sum(each["keys"] for each in parts[:part])
        found = read(nights.cluster, nights.name, "--part", part)
        assert found == nights.keys[start : start + parts[part]["keys"]]
    nights.cluster.run("verify", nights.name)


def test_a_mirrored_table_is_mirrored_at_commit(cluster):
    nights = Nights(cluster, "t")
    nights.rewrite(pages(50_000))
    added = pages(1000, seed=2)
    cluster.run("merge", "t", stdin=as_lines(added))
    cluster.destroy("n1")
    assert read(cluster, "t") == sorted(nights.keys + added)


@pytest.mark.parametrize("command", ["merge", "submit"])
def test_a_night_goes_on_from_the_other_copy(make_cluster, command):
    nights = Nights(make_cluster(nodes=5), "t")
    keys, added = pages(50_000), pages(1000, seed=2)
    nights.rewrite(keys, source="shared")
    nights.cluster.destroy("n2")
    report = nights.merge(added) if command == "merge" else nights.rewrite(keys + added, source="shared")
    assert report["changed"] == {"added": 1000, "removed": 0}
    assert share_sent(report, "sort") < 0.06
    nights.cluster.destroy("n3")
    assert read(nights.cluster, "t") == nights.keys


def stored_bytes(cluster):
    folders = [cluster.dir(f"n{node}") / "data" for node in range(4)]
    find = ["find", *folders, "-type", "f", "-printf", "%i %s\n"]
    files = set(subprocess.run(find, capture_output=True, check=False).stdout.splitlines())
    return sum(int(file.split()[1]) for file in files)


def test_old_versions_give_their_disk_back(cluster):
    nights = Nights(cluster, "t")
    nights.rewrite(pages(100_000))
    for seed in range(2, 12):
        nights.rewrite(nights.keys[::-1][5000:] + pages(5000, seed))
    wait_until(lambda: stored_bytes(cluster) < 1.6 * len(as_lines(nights.keys)), "old layers to go")
    cluster.run("rm", "t")
    wait_until(lambda: stored_bytes(cluster) == 0, "the table's files to go", PIN_SECONDS + 10)


def test_a_table_that_took_all_the_ranges_it_could_afford_is_still_updated(nights):
    """Long lines with short distinguishing prefixes leave little of the bound for anything else."""
    nights.cluster.run("gen", "cdx", "--size=64M", "--shards=4", "--dir", nights.folder)
    for night, prefix in enumerate(["a", "b", "c", "d"]):
        words = ["--shared", nights.folder / "*", "--remove-prefix", prefix + "x"]
        report = report_of(nights.cluster, job_of(nights.cluster.run("submit", nights.name, *words)))
        assert (report["base_version"], report["base_unused"]) == (night, "")


def test_quick_nights_do_not_double_the_disk(cluster):
    """Each night is read, and its pin then keeps it for a while, so none of the deltas can go."""
    nights = Nights(cluster, "t")
    nights.rewrite(pages(100_000))
    first_bytes = stored_bytes(cluster)
    for seed in range(2, 16):
        nights.merge(pages(300, seed))
        assert stored_bytes(cluster) < 1.5 * first_bytes


def test_a_night_that_waits_for_a_node_holds_up_no_other_table(make_cluster):
    """Its ranges are large for this memory, so their holders have borrowed what a sort needs."""
    cluster = make_cluster(memory="64M")
    keys = [b"org,host/%012d" % (number * 2654435761 % 10**12) for number in range(6_000_000)]
    nights = Nights(cluster, "t")
    nights.write("keys", keys)
    cluster.run("submit", "t", *nights.words("local"), "--mirror=before-commit")
    nights.write("keys", keys[1:])
    absent = next(name for name in ["n3", "n2"] if name != cluster.leader())
    job = cluster.run("submit", "t", *nights.words("local"), "--detach").stdout.decode().strip()
    freeze_when([cluster.pid(absent)], lambda: "range_updated" in cluster.log(absent), "the update to begin")
    cluster.run("submit", "other", "--local", nights.folder / "n0.keys", f"--nodes=^{absent}", timeout=60)
    assert cluster.json("job", "status", job, "--json")["state"] == "running"
    cluster.resume(absent)
    cluster.run("job", "wait", job)
    assert report_of(cluster, job)["crash_free"]
    same = read(cluster, "t") == sorted(keys[1:])
    assert same, "the table holds other keys than its input"
