"""`append`, and what keeps its lines from being lost."""

import gzip
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
from cluster_fixture import wait_until
from http_client import Api

LARGE = b"".join(b"%07d a line of a large post\n" % number for number in range(100000))


@pytest.fixture
def table(tmp_path):
    return tmp_path.name


def kept(cluster, table):
    return sorted(one["version"] for one in cluster.json("versions", table, "--json")["versions"])


def test_an_append_makes_its_table_and_keeps_every_copy_of_a_line(shared_cluster, table, tmp_path):
    assert b"2 lines" in shared_cluster.run("append", table, stdin=b"b\na").stderr
    (tmp_path / "more.gz").write_bytes(gzip.compress(b"a\nc\r\n\n"))
    shared_cluster.run("append", table, tmp_path / "more.gz")
    shared_cluster.run("append", table)
    answer = Api(shared_cluster, 2).call("POST", f"/v1/tables/{table}/append", gzip.compress(b"d\n"))
    assert answer == {"added": 1, "version": 4}
    assert shared_cluster.run("cat", table).stdout == b"\na\na\nb\nc\r\nd\n"
    assert shared_cluster.json("ls", table, "--json")["mirrored"]


@pytest.mark.parametrize("lines", [b"a\nb\n", LARGE], ids=["small", "large"])
def test_a_request_id_acts_once(shared_cluster, table, lines):
    api, path = Api(shared_cluster), f"/v1/tables/{table}/append?request_id=first"
    first = api.call("POST", path, lines)
    shared_cluster.run("append", table, stdin=b"z\n")
    assert api.call("POST", path, lines) == first
    shared_cluster.run("append", table, "--request-id", "first", stdin=lines)
    assert "other lines" in api.call("POST", path, lines + b"c\n", status=409)["error"]
    assert shared_cluster.run("cat", table).stdout == lines + b"z\n"


def test_posts_that_wait_together_are_each_added_once_and_seen_at_once(shared_cluster, table):
    def post(number):
        line = b"%03d\n" % (number // 2)
        Api(shared_cluster, number % 4).call(
            "POST", f"/v1/tables/{table}/append?request_id={number // 2}", line
        )
        assert Api(shared_cluster, number % 3).get(f"/v1/tables/{table}/keys?prefix={number // 2:03}") == line

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(post, range(160)))
    assert shared_cluster.run("cat", table).stdout == b"".join(b"%03d\n" % number for number in range(80))
    assert kept(shared_cluster, table)[0] < 80
    assert table.encode() not in shared_cluster.run("job", "list").stdout


def test_a_table_of_small_posts_is_split_in_time(shared_cluster, table):
    dice, api, lines = Random(1), Api(shared_cluster), []
    for _ in range(130):
        lines += [b"%0100x\n" % dice.getrandbits(400) for _ in range(100)]
        api.call("POST", f"/v1/tables/{table}/append", b"".join(lines[-100:]))
    assert len(shared_cluster.json("ls", table, "--json")["parts"]) > 1
    assert shared_cluster.run("cat", table).stdout == b"".join(sorted(lines))


def test_a_post_that_is_damaged_near_its_end_adds_nothing(shared_cluster, table):
    shared_cluster.run("append", table, stdin=b"a\n")
    for lines in (b"b\n" * 100, LARGE):
        Api(shared_cluster).call("POST", f"/v1/tables/{table}/append", gzip.compress(lines)[:-5], status=400)
    assert shared_cluster.run("append", table, stdin=b"b\n" + b"x" * (2 << 20), check=False).returncode == 1
    shared_cluster.run("append", table, stdin=b"c\n")
    assert shared_cluster.run("cat", table).stdout == b"a\nc\n"


def test_appends_push_no_night_out(shared_cluster, table):
    for verb in ("submit", "merge", "append", "append", "append"):
        shared_cluster.run(verb, table, stdin=b"a\n")
    assert kept(shared_cluster, table) == [1, 2, 5]
    shared_cluster.run("merge", table, stdin=b"a\n")
    assert kept(shared_cluster, table) == [2, 5, 6]
    shared_cluster.run("rollback", table)
    assert shared_cluster.run("cat", table).stdout == b"a\n" * 5
    for _ in range(2):
        shared_cluster.run("merge", table, stdin=b"a\n")
    assert kept(shared_cluster, table) == [7, 8]


def test_only_discard_appended_loses_appended_lines(shared_cluster, table):
    api = Api(shared_cluster)
    for verb, line in (("submit", b"a\n"), ("append", b"b\n"), ("merge", b"c\n")):
        shared_cluster.run(verb, table, stdin=line)
    for words in (("submit", table), ("rollback", table, 1)):
        refused = shared_cluster.run(*words, stdin=b"x\n", check=False)
        assert refused.returncode == 1 and b"--discard-appended" in refused.stderr
    api.call("PUT", f"/v1/tables/{table}", b"x\n", status=412)
    assert shared_cluster.run("cat", table).stdout == b"a\nb\nc\n"
    api.call("POST", f"/v1/tables/{table}/rollback?version=1&discard_appended=true")
    shared_cluster.run("append", table, stdin=b"d\n")
    assert shared_cluster.run("cat", table).stdout == b"a\nd\n"
    shared_cluster.run("submit", table, "--discard-appended", stdin=b"x\n")
    shared_cluster.run("submit", table, stdin=b"y\n")


def start_large_upload(cluster, verb, table):
    upload = cluster.start(verb, table, stdin=-1)
    upload.stdin.write(LARGE * 4)
    upload.stdin.flush()
    wait_until(lambda: b"loading" in cluster.run("job", "list").stdout, "the upload to begin")
    return upload


def test_a_submit_fails_if_an_append_commits_while_it_waits(cluster, table):
    night = start_large_upload(cluster, "submit", table)
    append = start_large_upload(cluster, "append", table)
    append.stdin.close()
    wait_until(lambda: b"queued" in cluster.run("job", "list").stdout, "the append to be queued")
    job = cluster.run("submit", table, "--detach", stdin=b"x\n").stdout.decode().strip()
    night.communicate()
    append.wait()
    assert append.returncode == 0
    assert b"--discard-appended" in cluster.run("job", "wait", job, check=False).stderr
    assert len(cluster.run("cat", table).stdout) == 8 * len(LARGE)


def test_posts_behind_a_job_are_refused_once_too_many_wait_and_other_tables_go_on(make_cluster):
    cluster = make_cluster(memory="64M")
    night = start_large_upload(cluster, "submit", "busy")

    def post(number):
        line = b"post %03d " % number + b"x" * 60000 + b"\n"
        response = Api(cluster, number % 4).open("POST", "/v1/tables/busy/append", line)
        assert response.status == 200 or (response.status, response.headers["Retry-After"]) == (503, "1")
        return line if response.status == 200 else b""

    with ThreadPoolExecutor(60) as pool:
        posts = [pool.submit(post, number) for number in range(60)]
        wait_until(lambda: any(one.done() for one in posts), "a refusal")
        cluster.run("append", "other", stdin=b"a\n")
        night.communicate()
    confirmed = b"".join(one.result() for one in posts)
    assert confirmed and cluster.run("cat", "busy", "--prefix", "post").stdout == confirmed
