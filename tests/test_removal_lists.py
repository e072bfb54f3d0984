"""--remove lists: as people save them, and what they matched."""

import gzip
import random
import subprocess

import pytest
from placed_input import check_answer, deal, place, report_of
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, read, submit, urls


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


@pytest.fixture
def remove(shared_cluster, name, tmp_path):
    def run(verb, text, *words, keys=()):
        (tmp_path / "list").write_bytes(text)
        words = (verb, name, "--remove", tmp_path / "list", *words)
        return shared_cluster.run(*words, stdin=as_lines(keys), check=False)

    return run


@pytest.mark.parametrize("verb", ["submit", "merge"])
@pytest.mark.parametrize(
    "text, cause",
    [
        (b"a\r\nb\r\n", b"CRLF"),
        (b"a\nb\r\n", b"CRLF"),
        (b"a\rb\r", b"CR line ends"),
        (b"c\nabsent\rb\r", b"CR line ends"),
        (b"\xef\xbb\xbfa\nb\n", b"byte order mark"),
        (b"a\n\xef\xbb\xbfb\n", b"byte order mark"),
        (b"a\n\xef\xbb\xbfb\r\n", b"byte order mark"),
        (gzip.compress(b"\xef\xbb\xbfa\r\nb\r\n", mtime=0), b"byte order mark"),
        ("a\r\nb\r\n".encode("utf-16"), b"UTF-16"),
    ],
    ids=["crlf", "mixed", "cr", "cr-after-absent", "bom", "later-bom", "bom-cr", "packed-bom", "utf-16"],
)
def test_a_list_that_an_editor_has_changed_is_refused(shared_cluster, name, remove, verb, text, cause):
    keys = [b"a", b"b", b"c"]
    submit(shared_cluster, name, keys=keys)
    done = remove(verb, text, keys=keys if verb == "submit" else [])
    assert done.returncode == 1 and cause in done.stderr, done.stderr
    assert shared_cluster.json("ls", name, "--json")["version"] == 1


def test_a_key_may_end_in_cr_or_start_with_a_byte_order_mark(shared_cluster, name, remove):
    keys = [b"a", b"a\r", b"b", b"b\r", b"\xef\xbb\xbfa"]
    assert b" 1 of 2 listed keys matched nothing" in remove("submit", b"a\r\nabsent\n", keys=keys).stderr
    assert b" 0 of 2 listed keys" in remove("merge", b"b\r\n\xef\xbb\xbfa\n").stderr
    assert read(shared_cluster, name) == [b"a", b"b"]
    assert shared_cluster.run("merge", name, "--remove-prefix", "a\r", check=False).returncode == 2


def test_a_mark_in_a_joined_list_is_noticed_in_a_large_table(shared_cluster, name, remove):
    submit(shared_cluster, name, keys=[b"key %06d" % number for number in range(200_000)])
    assert b"byte order mark" in remove("merge", b"key 000007\n\xef\xbb\xbfkey 054321\n").stderr


def test_a_key_may_have_a_cr_inside(shared_cluster, name, remove):
    assert remove("submit", b"a\rb\n", keys=[b"a\rb", b"b"]).returncode == 0
    assert read(shared_cluster, name) == [b"b"]


def test_a_listed_key_counts_once_wherever_it_is_found(shared_cluster, name, remove):
    keys = sorted(set(urls(3000)))
    listed = as_lines([*keys[::10], *keys[:50:10], b"absent", b"absent", b"gone", b"late"])
    pattern = place(shared_cluster, name, deal(keys + keys[:1001], 4))

    def counts(*words, **options):
        report = report_of(shared_cluster, job_of(remove(*words, **options)))
        assert report["listed"]["keys"] == len(keys[::10]) + 3 and report["listed"]["exact"]
        return report["listed"]["unmatched"], report["files_reused"]

    assert counts("submit", listed, "--local", pattern) == (3, 0)
    assert counts("submit", listed, "--local", pattern) == (3, 4)
    submit(shared_cluster, name, keys=keys)
    assert counts("merge", listed, keys=[keys[0], keys[10], b"late"]) == (2, 0)
    assert read(shared_cluster, name) == sorted(set(keys) - set(keys[::10]))


def test_a_long_list_gets_an_exact_count_or_says_that_it_is_a_bound(shared_cluster, name, remove):
    keys = sorted(set(urls(6000)))
    listed = as_lines([*keys[::2], *(b"absent%d" % number for number in range(500))])
    pattern = place(shared_cluster, name, deal(keys, 4))
    assert b" at least 500 of " in remove("submit", listed, "--local", pattern).stderr
    submit(shared_cluster, name, keys=keys)
    assert b"  500 of " in remove("merge", listed).stderr


def pages(count, seed, host=b"h"):
    rng = random.Random(seed)
    return [b"%s%d/%s" % (host, rng.randrange(50), rng.randbytes(20).hex().encode()) for _ in range(count)]


@pytest.mark.parametrize("case", "few flood all_listed takedown prefix unique other_base".split())
def test_a_list_that_is_cut_by_range_removes_just_what_it_names(shared_cluster, name, tmp_path, case):
    cluster, keys = shared_cluster, pages(100_000, 1)
    added = pages(60_000, 2, b"h7/8") + pages(500, 3) if case == "flood" else pages(3000, 2)
    listed = set(keys[::20] + (added if case == "all_listed" else added[::7]))
    submit(cluster, name, "--mirror=before-commit", keys=keys + keys[:900])
    if case == "takedown":
        cluster.run("takedown", "add", name, "--prefix=h3")
    (tmp_path / "list").write_bytes(as_lines(listed))
    words = ["merge", name, "--local", place(cluster, name, deal(added, 4)), "--remove", tmp_path / "list"]
    words += {"prefix": ["--remove-prefix=h3"], "unique": ["-u"]}.get(case, [])
    if case == "other_base":
        # The list is cut for a version whose ranges are not those of the base.
        submit(cluster, name, "--mirror=before-commit", keys=pages(100_000, 4, b"h2"))
        with cluster.start("submit", name, "--from-scratch", stdin=subprocess.PIPE) as ahead:
            ahead.stderr.readline()
            job = cluster.run(*words, "--detach").stdout.decode().strip()
            ahead.communicate(as_lines(keys + keys[:900]))
        cluster.run("job", "wait", job)
    else:
        job = job_of(cluster.run(*words))
    report = report_of(cluster, job)
    left = [key for key in keys + keys[:900] + added if key not in listed]
    left = [key for key in left if case != "prefix" or not key.startswith(b"h3")]
    if case == "takedown":
        assert read(cluster, name) == sorted(key for key in left if not key.startswith(b"h3"))
        cluster.run("takedown", "lift", name, 1)
    assert read(cluster, name) == sorted(set(left) if case == "unique" else left)
    assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(left)
    assert report["bytes"]["sort"] <= report["sort_bound"]
    assert report["keys"] + sum(report["dropped"].values()) == report["input_keys"]
    assert report["listed"]["unmatched"] == 0


def test_a_merge_sends_a_long_list_once_however_many_nodes_there_are(make_cluster, tmp_path):
    cluster = make_cluster(nodes=8, memory="64M")
    keys, added = pages(400_000, 1), pages(8000, 2)
    listed = [*keys[::50], *added[::100], b"absent"]
    submit(cluster, "t", "--mirror=before-commit", keys=keys + keys[:500])
    (tmp_path / "list").write_bytes(as_lines(listed))
    words = ["--local", place(cluster, "t", deal(added + listed[:9], 8)), "--remove", tmp_path / "list"]
    report = report_of(cluster, job_of(cluster.run("merge", "t", *words)))
    gone = set(listed)
    check_answer(cluster, "t", report, [key for key in keys + keys[:500] + added if key not in gone])
    assert report["listed"] == {"keys": len(listed), "unmatched": 1, "exact": True}
    marks = 80 * len(listed)  # 12 bytes each for the keepers, and for etcd, which takes them as text
    assert report["bytes"]["load"] < len(as_lines(listed)) + marks
