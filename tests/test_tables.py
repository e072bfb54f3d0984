"""`ls`, `cat`, `export`, `verify` and `rm` on a running cluster."""

import gzip
import http.client
import os
import random
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_fixture import wait_until
from http_client import Api
from sorted_keys import as_lines, odd_keys, read, submit, table_names, urls

KEYS = sorted(urls(60_000) + odd_keys(3_000) + [b"org,hot)/"] * 50_000)
PART_BYTES = 200 * 1024


@pytest.fixture(scope="module")
def table(shared_cluster):
    submit(shared_cluster, "tables", "--part-size", PART_BYTES, keys=random.Random(1).sample(KEYS, len(KEYS)))
    return "tables"


def test_parts_are_as_listed_and_make_up_the_table(shared_cluster, table):
    listing = shared_cluster.json("ls", table, "--json")
    parts = [read(shared_cluster, table, "--part", part["part"]) for part in listing["parts"]]
    assert [key for part in parts for key in part] == KEYS
    assert [(p["keys"], p["bytes"]) for p in listing["parts"]] == [(len(p), len(as_lines(p))) for p in parts]
    assert all(0 < part["bytes"] <= PART_BYTES for part in listing["parts"])
    assert len(shared_cluster.run("ls", table).stdout.splitlines()) == 1 + len(parts)
    beyond = shared_cluster.run("cat", table, "--part", len(parts), check=False)
    assert (beyond.returncode, beyond.stdout) == (1, b"")


def test_look_ups_agree_with_a_scan(shared_cluster, table):
    rng = random.Random(2)
    # A command line cannot hold NUL.
    samples = [key[: rng.randrange(1, 20)].partition(b"\0")[0] for key in rng.sample(KEYS, 30)]
    probes = samples + [b"", b"\xff", b"\xff\xff", b"\xfe\xff", b"org,hot)/", b"org,host1)/", b"zz"]
    for probe, other in zip(probes, rng.sample(probes, len(probes))):
        found = read(shared_cluster, table, "--prefix", os.fsdecode(probe))
        assert found == [key for key in KEYS if key.startswith(probe)], probe
        found = read(shared_cluster, table, "--from", os.fsdecode(probe), "--to", os.fsdecode(other))
        assert found == [key for key in KEYS if probe <= key < other], (probe, other)
    part = read(shared_cluster, table, "--part", 3)
    middle = part[len(part) // 2]
    for start in [b"a", middle, b"z"]:
        found = read(shared_cluster, table, "--part", 3, "--from", start.decode(), "--prefix", "org")
        assert found == [key for key in part if key >= start]


@pytest.mark.parametrize("words", [["cat"], ["ls"], ["verify"], ["rm"], ["rm", "--dataset"]])
def test_a_missing_table_is_named(shared_cluster, words):
    done = shared_cluster.run(*words, "absent", check=False)
    assert (done.returncode, done.stdout) == (1, b"") and b"absent" in done.stderr


def test_output_that_cannot_be_written_fails_the_read(shared_cluster, table):
    with open("/dev/full", "wb") as full:
        reader = shared_cluster.start("cat", table, stdout=full)
    assert b"standard output" in reader.communicate(timeout=60)[1] and reader.returncode == 1


UNPACK = {
    "text": lambda data: data,
    "gzip": gzip.decompress,
    "zstd": lambda data: subprocess.run(["zstd", "-dc"], input=data, capture_output=True, check=True).stdout,
}


@pytest.mark.parametrize("form, parts", [("text", None), ("text", 1), ("gzip", 7), ("zstd", 40)])
def test_export(shared_cluster, table, tmp_path, form, parts):
    shared_cluster.run(
        "export", table, tmp_path / "out", "--format", form, *(["--parts", parts] * bool(parts))
    )
    texts = [UNPACK[form](file.read_bytes()) for file in sorted((tmp_path / "out").iterdir())]
    assert b"".join(texts) == as_lines(KEYS)
    sizes = [len(text) for text in texts]
    if parts:
        assert len(sizes) == parts and max(sizes) < 1.1 * sum(sizes) / parts
    else:
        assert sizes == [part["bytes"] for part in shared_cluster.json("ls", table, "--json")["parts"]]
    assert shared_cluster.run("export", table, tmp_path / "out", check=False).returncode != 0


def read_zipnum(folder):
    """Follows the summary as a replay tool does: one gzip member for each of its lines."""
    places = dict(line.split(b"\t")[:2] for line in (folder / "cluster.loc").read_bytes().splitlines())
    keys = []
    for number, row in enumerate((folder / "cluster.idx").read_bytes().splitlines(), 1):
        first, shard, offset, length, listed_number = row.split(b"\t")
        member = zlib.decompressobj(16 + zlib.MAX_WBITS)
        packed = (folder / places[shard].decode()).read_bytes()[int(offset) :][: int(length)]
        lines = member.decompress(packed).splitlines()
        assert member.eof and not member.unused_data and int(listed_number) == number
        assert first == b" ".join(lines[0].split(b" ")[:2])
        keys += lines
    return keys


@pytest.mark.parametrize("count, shards", [(20_000, 3), (3, 300), (0, 2)])
def test_zipnum_export_reads_back(shared_cluster, tmp_path, count, shards):
    keys = [b'%s 2024%010d {"status": "200"}' % (url, at) for at, url in enumerate(urls(count))]
    submit(shared_cluster, tmp_path.name, keys=keys)
    shared_cluster.run("export", tmp_path.name, tmp_path / "out", "--format", "zipnum", "--parts", shards)
    assert len(list((tmp_path / "out").glob("cdx-*.gz"))) == shards
    assert read_zipnum(tmp_path / "out") == sorted(keys)


def start_reading(cluster, table):
    """A reader that has opened the table and is now blocked on its pipe, and what it has printed."""
    reader = cluster.start("cat", table, bufsize=0)
    return reader, reader.stdout.read(1)


def test_a_reader_keeps_its_version_when_the_table_is_replaced_and_removed(shared_cluster):
    submit(shared_cluster, "replaced", keys=KEYS)
    reader, start = start_reading(shared_cluster, "replaced")
    submit(shared_cluster, "replaced", "--mirror", "before-commit", keys=[b"new"])
    assert read(shared_cluster, "replaced") == [b"new"]
    shared_cluster.run("rm", "replaced")
    assert "replaced" not in table_names(shared_cluster)
    assert start + reader.communicate(timeout=60)[0] == as_lines(KEYS) and reader.returncode == 0


def last_holders(cluster):
    return cluster.json("ls", "t", "--json")["parts"][-1]["nodes"]


@pytest.mark.parametrize("mirror, fault", [("never", "destroy"), ("before-commit", "pause")])
def test_reads_go_on_in_mid_stream_without_one_machine(cluster, mirror, fault):
    submit(cluster, "t", "--mirror", mirror, keys=KEYS)
    reader, start = start_reading(cluster, "t")
    getattr(cluster, fault)(last_holders(cluster)[0])
    assert read(cluster, "t") == KEYS
    assert start + reader.communicate(timeout=60)[0] == as_lines(KEYS) and reader.returncode == 0
    cluster.run("verify", "t")


def test_a_read_that_cannot_finish_fails(make_cluster, tmp_path):
    cluster = make_cluster(nodes=6)
    submit(cluster, "t", "--mirror", "before-commit", keys=KEYS)
    reader, start = start_reading(cluster, "t")
    for node in last_holders(cluster):
        for file in segment_files(cluster, node):
            file.write_bytes(b"")
    others = [cluster.start("export", "t", tmp_path / "out"), cluster.start("verify", "t")]
    with ThreadPoolExecutor() as pool:
        over_http = pool.submit(Api(cluster).open("GET", "/v1/tables/t/keys").read)
        printed, message = reader.communicate(timeout=120)
    assert isinstance(over_http.exception(), http.client.IncompleteRead)
    assert reader.returncode == 1 and b"of table t" in message
    assert as_lines(KEYS).startswith(start + printed)
    assert [other.wait(timeout=120) for other in others] == [1, 1]
    assert not (tmp_path / "out").exists()


def segment_files(cluster, node):
    return list(cluster.dir(node).rglob("segment-*"))


@pytest.mark.parametrize(
    "mirror, kind", [("before-commit", "segment"), ("never", "segment"), ("never", "run")]
)
def test_verify_finds_a_flipped_bit_and_the_copy_is_repaired(cluster, mirror, kind):
    submit(cluster, "t", "--mirror", mirror, keys=KEYS)
    node = last_holders(cluster)[0]
    file = max(cluster.dir(node).rglob(f"{kind}-*"), key=lambda path: path.stat().st_size)
    data = bytearray(file.read_bytes())
    data[len(data) // 3] ^= 4
    file.write_bytes(data)
    done = cluster.run("verify", "t", check=False)
    assert done.returncode == 1 and b"damage in" in done.stderr and f"on {node}".encode() in done.stderr
    assert read(cluster, "t") == KEYS
    wait_until(lambda: b"is intact:" in cluster.run("verify", "t", check=False).stderr, "the repair")
