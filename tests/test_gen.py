"""`prefixsort gen`, as a script would call it."""

import subprocess
from pathlib import Path

import pytest

PROGRAM = Path(__file__).resolve().parent.parent / "build/prefixsort"


def gen(*arguments, stdout=subprocess.PIPE):
    return subprocess.run([PROGRAM, "gen", *arguments], stdout=stdout, stderr=subprocess.PIPE, timeout=60)


def test_shards_are_the_same_in_a_folder_on_standard_output_and_one_by_one(tmp_path):
    recipe = ["cdx", "--bytes", "300K", "--shards", "3", "--seed", "5"]
    assert gen(*recipe, "-o", tmp_path / "keys").returncode == 0
    shards = [path.read_bytes() for path in sorted((tmp_path / "keys").iterdir())]
    assert [len(shard) // 10240 for shard in shards] == [10, 10, 10]
    assert gen(*recipe).stdout == b"".join(shards)
    assert gen(*recipe, "--shard", "2").stdout == shards[2]


def test_a_night_is_the_one_before_with_its_changes():
    def lines(*arguments):
        return gen("captures", "--bytes", "1M", "--shards", "2", "--nights", *arguments).stdout.splitlines()

    added, removed = (lines("first,moved", "--only", which) for which in ("added", "removed"))
    assert added and removed
    assert sorted(lines("first,moved") + removed) == sorted(lines("first") + added)


@pytest.mark.parametrize(
    "arguments",
    [
        ["url"],
        ["--bytes", "1Q"],
        ["--shards", "0"],
        ["--shard", "1"],
        ["--nights", "moved"],
        ["--only", "added"],
        ["tiny", "--nights", "first", "--one-host"],
    ],
)
def test_wrong_usage_is_named(arguments):
    result = gen(*arguments)
    assert (result.returncode, result.stdout) == (2, b"")
    assert any(argument.encode() in result.stderr for argument in arguments)


def test_shards_of_two_runs_are_not_mixed(tmp_path):
    gen("--bytes", "1K", "--shards", "3", "-o", tmp_path)
    result = gen("--bytes", "1K", "--shards", "2", "-o", tmp_path)
    assert result.returncode == 1
    assert b"keys-00002.txt" in result.stderr


def test_a_full_disk_is_an_error():
    with open("/dev/full", "wb") as full:
        assert gen("--bytes", "1K", stdout=full).returncode == 1
