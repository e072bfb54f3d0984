"""Request ids, and what is reported of jobs that did not commit."""

import gzip
import json
import subprocess

import pytest
from cluster_fixture import wait_until
from http_client import Api
from placed_input import deal, place, report_of
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, read, submit, urls


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def refusal(cluster, *words, **options):
    done = cluster.run(*words, check=False, **options)
    assert done.returncode == 1 and b"committed " + words[1].encode() not in done.stderr, done.stderr
    return done.stderr.decode()


def version(cluster, table):
    return cluster.json("ls", table, "--json")["version"]


@pytest.mark.parametrize("kind", ["local", "nodes", "stream", "files"])
@pytest.mark.parametrize("verb", ["submit", "merge"])
def test_the_same_request_gives_the_same_job_again(shared_cluster, name, tmp_path, kind, verb):
    pattern = place(shared_cluster, name, deal(urls(100), 4))
    (tmp_path / "old").write_bytes(b"old\n")
    (tmp_path / "new.gz").write_bytes(gzip.compress(b"new\n"))
    shared_cluster.run("submit", name, tmp_path / "old")
    source = {"local": ["--local", pattern], "nodes": ["--local", pattern, "--nodes=^n1"], "stream": []}
    words = source.get(kind, [tmp_path / "old", tmp_path / "new.gz"])
    words = [verb, name, *words, "--request-id=night 1", "--remove-prefix=x"]
    jobs = {job_of(shared_cluster.run(*words, stdin=b" CDX N b a\nb\na")) for _ in range(2)}
    assert len(jobs) == 1 and version(shared_cluster, name) == 2
    assert submit(shared_cluster, name, "--request-id=night 2", keys=[b"key"])["version"] == 3
    assert job_of(shared_cluster.run(*words, stdin=b" CDX N b a\nb\na")) in jobs


def test_another_request_with_a_seen_id_is_refused(shared_cluster, name, tmp_path):
    pattern, keys = place(shared_cluster, name, deal(urls(100), 4)), tmp_path / "keys"
    keys.write_bytes(b"a\n")
    firsts = {"local": ["--local", pattern], "file": [keys], "stream": []}
    jobs = {
        id: job_of(shared_cluster.run("submit", name, *words, "--request-id", id, stdin=b"a\nb\n"))
        for id, words in firsts.items()
    }
    keys.write_bytes(b"b\n")
    for id, why, verb, *words in [
        ("local", "was a submit", "merge", "/dev/null", "--remove-prefix=a"),
        ("local", "had other input", "submit"),
        ("local", "had other input", "submit", "--local", f"{pattern}*"),
        ("local", "had other input", "submit", "--local", pattern, "--nodes=n0"),
        ("local", "had other removals", "submit", "--local", pattern, "--remove", keys),
        ("local", "had other options", "submit", "--local", pattern, "-u"),
        ("file", "had other input", "submit", keys),
        ("stream", "had other input", "submit"),
    ]:
        message = refusal(shared_cluster, verb, name, *words, "--request-id", id, stdin=b"a\nc\n")
        assert f"job {jobs[id]} with the --request-id '{id}' {why}" in message
    Api(shared_cluster).call("PUT", f"/v1/tables/{name}?request_id=stream", b"a\nc\n", status=409)
    assert version(shared_cluster, name) == 3 and read(shared_cluster, name) == [b"a", b"b"]


def test_a_repeat_is_refused_while_its_commit_is_undone(shared_cluster, name):
    def night(number):
        words = ["submit", name, "--mirror=before-commit", f"--request-id={number}"]
        done = shared_cluster.run(*words, stdin=b"%d\n" % number, check=False)
        assert done.returncode == 0 or b"rolled back or removed" in done.stderr, done.stderr
        return done.returncode == 0

    assert night(1) and night(2)
    shared_cluster.run("rollback", name)
    assert night(1) and not night(2)
    shared_cluster.run("rollback", name, 2)
    assert night(2)
    shared_cluster.run("rollback", name, 1)
    assert [night(number) for number in (3, 4, 5, 1, 2, 3)] == [True, True, True, True, False, True]
    shared_cluster.run("rm", name)
    assert not night(1) and night(6) and not night(1)
    assert read(shared_cluster, name) == [b"6"]


def test_d_of_a_job_that_did_not_commit_is_exact_or_null(shared_cluster, name):
    keys = urls(200)
    submit(shared_cluster, name, keys=keys)
    done = shared_cluster.run("submit", name, "--max-shrink=1", stdin=as_lines(keys[:50]), check=False)
    report = report_of(shared_cluster, job_of(done))
    assert report["state"] == "failed"
    assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(keys[:50])
    done = shared_cluster.run("submit", name, "--shared", shared_cluster.inputs / "absent", check=False)
    report = report_of(shared_cluster, job_of(done))
    assert report["distinguishing_prefix_sum"] is report["sort_bound"] is None


def test_old_records_go_but_their_request_ids_stay_taken(make_cluster):
    cluster = make_cluster(nodes=3, memory="64M")
    api = Api(cluster)
    first = submit(cluster, "t", keys=[b"key"])["job"]
    # Long patterns make large records, so that few jobs fill their share.
    job = {"table": "t", "shared": f"{cluster.inputs}/" + "absent/" * 550}
    with cluster.start("submit", "t", stdin=subprocess.PIPE) as blocker:
        blocker.stderr.readline()
        for number in range(300):
            queued = api.call("POST", "/v1/jobs", job | {"request_id": str(number)}, status=202)["job"]
            api.call("POST", f"/v1/jobs/{queued}/cancel")
    wait_until(lambda: len(api.get("/v1/jobs")["jobs"]) < 280, "records to go")
    cluster.restart(cluster.leader())
    assert "too long ago" in refusal(cluster, "submit", "t", "--request-id=0")
    assert json.loads(cluster.run("job", "report", first).stdout)["keys"] == 1
    assert submit(cluster, "t", keys=[b"other"])["version"] == 2
