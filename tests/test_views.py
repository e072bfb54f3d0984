"""A view is read wherever a table is."""

import functools
import gzip
import json
import operator
import random
from collections import Counter

import pytest
from cases.rig.processes import peak_mib
from http_client import Api
from sorted_keys import submit
from test_cdx import search
from test_cdx_seeks import BUSY, captures, compare_with_scans
from test_tokens import create, holder_of


def text(keys):
    return b"".join(key + b"\n" for key in keys)


def make_view(cluster, *options):
    """View `v` of tables that overlap, and an empty one. Returns its keys."""
    rng = random.Random(1)
    lines = captures(rng, 20_000)
    tables = {"a": rng.choices(lines, k=15_000), "b": rng.choices(lines, k=9_000), "c": lines[:3], "d": []}
    for name, keys in tables.items():
        submit(cluster, name, "--part-size", "300K", *options, keys=keys)
    cluster.run("view", "create", "v", *tables)
    listed = set(rng.sample(lines, 400))  # too many to come with the view itself
    prefixes = (BUSY + "20110").encode(), (BUSY + "201512").encode()
    cluster.run("takedown", "add", "b", "--keys", "-", stdin=text(listed))
    for name, prefix in zip("dv", prefixes):
        cluster.run("takedown", "add", name, "--prefix", prefix.decode())
    union = functools.reduce(operator.or_, [Counter(keys) for keys in tables.values()])
    return sorted(key for key in union.elements() if key not in listed and not key.startswith(prefixes))


@pytest.mark.parametrize("lacks_node", [False, True])
def test_all_reads_give_the_union(cluster, lacks_node):
    keys = make_view(cluster, "--mirror", "never")
    leader = int(cluster.leader()[1:])
    if lacks_node:
        cluster.kill(f"n{(leader + 1) % cluster.nodes}")
    api = Api(cluster, leader)
    assert cluster.run("cat", "v").stdout == text(keys) == api.get("/v1/tables/v/keys")
    some = [key for key in keys if key.startswith(b"org,example)/ 2013")]
    assert cluster.run("cat", "v", "--prefix", BUSY + "2013").stdout == text(some)
    assert api.get("/v1/tables/v/keys?from=org,example)/+2013&limit=7") == text(some[:7])

    query = "url=example.org/*&output=text"
    lines = [key.decode() for key in keys if key.startswith(b"org,example)/")]
    pages = api.get(f"/v1/tables/v/cdx?{query}&pageSize=1&showNumPages=true")["pages"]
    assert pages > 2
    for order, wanted in [("regular", lines), ("reverse", lines[::-1])]:
        found = [search(api, "v", f"{query}&pageSize=1&page={at}&sort={order}") for at in range(pages)]
        assert sum(found, []) == wanted
    resumed, key = [], ""
    while key is not None:
        answer = search(api, "v", f"{query}&limit=999&showResumeKey=true&resumeKey={key}")
        key = answer[-1] if "" in answer else None
        resumed += answer[:999]
    assert resumed == lines
    compare_with_scans(api, "v", random.Random(2), 6)


def test_exports(make_cluster, tmp_path):
    (root := tmp_path / "out").mkdir()
    cluster = make_cluster(options=["--output-root", root])
    keys = make_view(cluster)
    for count in [0, 1, 5, 300]:
        for shared in [False, True]:
            folder = root / f"{count}-{shared}"
            options = [f"--parts={count}"] * (count > 0) + ["--shared"] * shared
            cluster.run("export", "v", folder, "--format", "zipnum", *options)
            parts = [gzip.decompress(path.read_bytes()) for path in sorted(folder.glob("*.gz"))]
            assert b"".join(parts) == text(keys)
            assert count in (0, len(parts))
            assert len(parts) != 5 or max(map(len, parts)) < len(text(keys)) / 3


def test_a_takedown_hides_keys_of_the_other_tables_even_once_its_own_has_dropped_them(cluster):
    api = Api(cluster, 1)
    tags = set()

    def check(keys):
        response = api.open("GET", "/v1/tables/v/keys?prefix=k")
        assert response.read() == text(keys) == cluster.run("cat", "v").stdout
        assert response.headers["ETag"] not in tags
        tags.add(response.headers["ETag"])

    submit(cluster, "night", keys=[b"k1", b"k2"])
    submit(cluster, "live", keys=[b"k2", b"k2", b"k3"])
    cluster.run("view", "create", "v", "night", "live")
    check([b"k1", b"k2", b"k2", b"k3"])
    cluster.run("takedown", "add", "night", "--prefix", "k2")
    check([b"k1", b"k3"])
    submit(cluster, "night", keys=[b"k0", b"k2"])
    check([b"k0", b"k3"])
    cluster.run("takedown", "add", "v", "--prefix", "k3")
    check([b"k0"])
    assert cluster.run("cat", "live").stdout == b"k2\nk2\n"
    cluster.run("takedown", "lift", "night", 1)
    check([b"k0", b"k2", b"k2"])
    cluster.run("view", "rm", "v")
    api.get("/v1/tables/v/keys?prefix=k", status=404)
    api.call("PUT", "/v1/views/v", {"tables": ["live"]}, status=201)
    check([b"k2", b"k2"])
    cluster.run("rm", "live")
    assert "no table named live" in api.get("/v1/tables/v/keys?prefix=k", status=404)["error"]
    assert cluster.run("cat", "v", check=False).returncode == 1


def test_a_token_needs_all_of_a_views_tables(cluster):
    for table in "ab":
        submit(cluster, table, keys=[table.encode()])
    cluster.run("view", "create", "both", "a", "b")
    for tables, status in [("a b", 200), ("both a", 403), ("both", 403)]:
        options = [f"--table={table}" for table in tables.split()]
        api = holder_of(create(cluster, "--allow", "write", *options), cluster)
        for path in ["keys", "keys?prefix=a", "cdx?url=a"]:
            api.get(f"/v1/tables/both/{path}", status=status)
        assert len(api.get("/v1/views")["views"]) == (status == 200)
        changed = 201 if status == 200 else 403
        api.call("PUT", "/v1/views/both", {"tables": ["a", "b"]}, status=changed)
        api.call("POST", "/v1/tables/both/takedowns", {"urls": ["a.org/*"]}, status=changed)
        api.get("/v1/tables/both/takedowns", status=status)
    assert "table b;" not in api.get("/v1/tables/both/keys", status=403)["error"]

    # Neither the name of a view that is gone, nor one of its tables, gives a right to its takedowns.
    cluster.run("view", "rm", "both")
    api = holder_of(create(cluster, "--allow", "write", "--table=both", "--table=a"), cluster)
    assert api.get("/v1/tables/both/takedowns")["takedowns"] == []
    api.call("POST", "/v1/tables/both/takedowns/1/lift", status=403)
    api.call("POST", "/v1/tables/a/takedowns/1/lift", status=409)
    api.call("PUT", "/v1/views/both", {"tables": ["a"]}, status=403)


def test_a_takedown_on_a_view_stays_with_each_table_that_the_view_has_had(cluster):
    def shown():
        return [cluster.run("cat", table).stdout for table in "abc"]

    for table in "abc":
        submit(cluster, table, keys=[b"public", b"secret"])
    cluster.run("takedown", "add", "b", "--prefix", "other")
    cluster.run("view", "create", "v", "a", "b")
    cluster.run("takedown", "add", "v", "--prefix", "secret")
    cluster.run("view", "rm", "v")
    assert shown() == [b"public\n", b"public\n", b"public\nsecret\n"]
    cluster.run("view", "create", "v", "c")
    submit(cluster, "b", keys=[b"public", b"secret"])
    cluster.kill(cluster.leader())
    assert shown() == [b"public\n"] * 3
    assert b"takedown lift v 1" in cluster.run("takedown", "lift", "b", 2, check=False).stderr
    cluster.run("takedown", "lift", "v", 1)
    assert shown() == [b"public\nsecret\n"] * 3


def test_names_and_mistakes(cluster):
    for table in "ab":
        submit(cluster, table, keys=[table.encode()])
    for _ in range(2):
        cluster.run("view", "create", "v", "a", "b")
    for words, code, said in [
        ("view create v a", 1, "already"),
        ("view create a b", 1, "name of a table"),
        ("view create w a absent", 1, "no table named absent"),
        ("view create w a a", 2, "twice"),
        ("view create w v", 2, "is a view"),
        ("view create w a@1", 2, "name"),
        ("view rm a", 1, "no view"),
        ("submit v -", 1, "is a view"),
        ("merge v -", 1, "is a view"),
        ("append v", 1, "is a view"),
        ("cat v --part 0", 2, "no parts"),
        ("ls v", 2, "is a view"),
        ("verify v", 2, "is a view"),
    ]:
        done = cluster.run(*words.split(), stdin=b"x\n", check=False)
        assert done.returncode == code and said in done.stderr.decode(), words
    cluster.down()
    cluster.up()
    api = Api(cluster)
    listed = {"views": [{"name": "v", "tables": ["a", "b"]}]}
    assert json.loads(cluster.run("view", "list", "--json").stdout) == api.get("/v1/views") == listed
    api.call("PUT", "/v1/views/w", {"tables": "a"}, status=400)
    api.call("DELETE", "/v1/views/v")
    submit(cluster, "v", keys=[b"x"])
    assert api.get("/v1/tables/v/keys?prefix=x") == b"x\n"


@pytest.mark.parametrize("tables, key_bytes", [(32, 100), (32, 1 << 20), (2, 1 << 20)])
def test_the_smallest_node_reads_within_its_memory_or_refuses(make_cluster, tables, key_bytes):
    cluster, rng = make_cluster(memory="64M"), random.Random(1)
    keys = []
    for table in range(tables):
        own = [rng.randbytes(key_bytes // 2).hex().encode() for _ in range((2 << 20) // key_bytes)]
        submit(cluster, f"t{table}", keys=own)
        keys += own
    cluster.run("view", "create", "v", *(f"t{table}" for table in range(tables)))
    assert cluster.run("cat", "v").stdout == text(sorted(keys))
    cluster.restart("n0")
    response = Api(cluster).open("GET", "/v1/tables/v/keys")
    body = response.read()
    assert body == text(sorted(keys)) if tables * key_bytes < 4 << 20 else b"memory" in body[:200]
    assert peak_mib(cluster.pid("n0")) <= 64
