"""Small merges into a table of many ranges, which run only the ranges that they reach."""

import random

import pytest
from placed_input import check_answer, report_of
from sorted_keys import as_lines, changes, job_of, read, submit
from test_sifted_nights import StayingNights, links

RANGES = 300


def pages(rng, count):
    """Short keys with many repeats and common prefixes, so that D depends on keys across splitters."""
    return [b"/".join(b"%d" % rng.randrange(7) for _ in range(rng.randint(1, 6))) for _ in range(count)]


class FineTable:
    def __init__(self, cluster, keys):
        self.cluster = cluster
        # The repeats of a long key pay for the ranges.
        self.keys = keys + [b"~" * 10_000] * 600
        self.ranges = submit(cluster, "t", "--mirror=before-commit", keys=self.keys)["ranges"]

    def merge(self, added=(), listed=(), prefixes=(), *options):
        """Returns the checked report, and how many ranges were run."""
        words = [*options, *(f"--remove-prefix={prefix.decode()}" for prefix in prefixes)]
        if listed:
            (self.cluster.inputs / "list").write_bytes(as_lines(listed))
            words += ["--remove", self.cluster.inputs / "list"]
        job = job_of(self.cluster.run("merge", "t", *words, stdin=as_lines(added)))
        report, before = report_of(self.cluster, job), self.keys + list(added)
        self.keys = [key for key in before if key not in listed and not key.startswith(tuple(prefixes))]
        check_answer(self.cluster, "t", report, self.keys)
        assert report["dropped"]["removed"] == len(before) - len(self.keys)
        if listed:
            assert report["listed"]["unmatched"] == len(set(listed) - set(before))
        logs = [self.cluster.log(f"n{node}") for node in range(self.cluster.nodes)]
        return report, sum(log.count(f"job {job}: range ") for log in logs)


@pytest.fixture
def table(make_cluster, tmp_path):
    keys = pages(random.Random(1), 6000)
    distinct = sorted(set(keys))
    (tmp_path / "splitters").write_bytes(as_lines(distinct[:: len(distinct) // RANGES]))
    (tmp_path / "out").mkdir()
    options = ["--output-root", tmp_path / "out", "--input-root", tmp_path / "out"]
    env = {"PREFIXSORT_SPLITTERS": str(tmp_path / "splitters")}
    cluster = make_cluster(memory="512M", env=env, options=options)
    return FineTable(cluster, keys)


def test_a_removal_runs_only_the_ranges_at_its_ends(table):
    assert table.ranges > RANGES
    assert table.merge(listed=[table.keys[0], b"3/absent"])[1] == 2
    report, ranges_run = table.merge(prefixes=[b"2"])
    assert ranges_run <= 2 and report["ranges"] == table.ranges
    # The emptied ranges stay out of the way, and take keys again.
    assert table.merge(listed=[b"2/3/4", table.keys[0]])[1] == 1
    table.merge([b"2/3/4", b"2/5"])
    assert read(table.cluster, "t", "--prefix=2") == [b"2/3/4", b"2/5"]
    table.cluster.run("verify", "t")
    assert table.cluster.run("diff", "t@4", "t@5").stdout == b"+\t2/3/4\n+\t2/5\n"
    table.cluster.restart(*(f"n{node}" for node in range(table.cluster.nodes)))
    table.cluster.run("merge", "t", stdin=as_lines(more := pages(random.Random(2), 2000)))
    assert read(table.cluster, "t") == sorted(table.keys + more)


def test_emptied_ranges_are_compared_backed_up_and_rebuilt(table, tmp_path):
    cluster, before = table.cluster, table.keys
    cluster.run("backup", "t", tmp_path / "out" / "b")
    table.merge(prefixes=[b"0", b"3", b"3/3", b"6"])
    assert cluster.run("diff", "t@1", "t@2").stdout == changes(before, table.keys)
    cluster.run("backup", "t", tmp_path / "out" / "b")
    cluster.run("rollback", "t")
    assert read(cluster, "t") == sorted(before)
    cluster.run("restore", "t", tmp_path / "out" / "b")
    assert read(cluster, "t") == sorted(table.keys)
    table.merge(prefixes=[b"1"])
    check_answer(cluster, "t", submit(cluster, "t", "--undo-removals", keys=before), before)


def test_a_range_that_outgrows_the_others_is_split_by_itself(table):
    rng = random.Random(4)
    for _ in range(30):
        keys = [b"4/4/4/" + rng.randbytes(50).hex().encode() for _ in range(100)]
        report, _ = table.merge(keys, prefixes=[b"1/%d" % rng.randrange(7)])
        assert table.ranges <= report["ranges"]
        if report["ranges"] > table.ranges:
            break
    assert report["ranges"] > table.ranges
    assert len(list(table.cluster.folder.glob(f"n*/data/{report['job']}/*"))) < 20
    table.merge([b"4/4/4/8", b"6"], [keys[0]])


def owners(report):
    return sum(node["phases"]["ranges"] is not None for node in report["per_node"])


def test_many_keys_that_lie_together_run_only_their_ranges(table):
    report, _ = table.merge([b"4/4/4/4/4/4/%d" % number for number in range(2 * RANGES)])
    assert owners(report) == 1


def test_a_small_local_merge_runs_one_range_and_keeps_the_hashes(make_cluster, tmp_path):
    keys = links(40_000)
    (tmp_path / "splitters").write_bytes(as_lines(sorted(keys)[::2000]))
    nights = StayingNights(make_cluster(env={"PREFIXSORT_SPLITTERS": str(tmp_path / "splitters")}), "t")
    nights.rewrite(keys)
    nights.write("merged", merged := links(1, seed=2))
    assert owners(nights.run("merge", nights.words("local", "merged"), keys + merged)) == 1
    for path in nights.folder.glob("*.merged"):
        path.unlink()
    assert nights.expect("", nights.changed(3))["changed"]["removed"] > 300


def test_any_small_change_gives_the_keys_and_d_of_a_first_night(table):
    rng = random.Random(3)
    for _ in range(25):
        prefixes = [key[: rng.randint(2, 5)] for key in pages(rng, rng.choice([0, 0, 1, 3]))]
        table.merge(pages(rng, rng.choice([0, 1, 20])), pages(rng, rng.choice([0, 1, 10])), prefixes)


@pytest.mark.parametrize("line", [b"1/1\r", b"1/1\r6/6", b"\xef\xbb\xbf1/1"])
def test_a_changed_list_is_noticed_in_a_range_that_it_does_not_name(table, line):
    table.merge([b"1/1"])
    (table.cluster.inputs / "list").write_bytes(b"5/5\n" + line + b"\n")
    done = table.cluster.run("merge", "t", "--remove", table.cluster.inputs / "list", check=False)
    assert done.returncode == 1 and b"so they would stay" in done.stderr.replace(b"it would", b"they would")


def test_a_merge_finds_a_copy_that_was_overwritten_far_from_its_keys(table):
    table.merge([b"0"])  # so that the holders have looked at all files once
    folder = table.cluster.dir("n1") / "data"
    path = max(folder.glob("*/segment-*"), key=lambda path: (path.stat().st_size < 5000, path.stat().st_size))
    with path.open("r+b") as file:
        file.write(b"overwritten")
    table.cluster.run("merge", "t", stdin=b"0\n")
    assert "file_damaged" in table.cluster.log("n1")
    assert table.cluster.json("ls", "--json")["tables"][0]["mirrored"]
