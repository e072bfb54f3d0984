"""A job that waits is judged by what its request meant, whatever happens to its table meanwhile."""

import contextlib
import subprocess

import pytest
from http_client import Api
from sorted_keys import read


@pytest.fixture
def name(shared_cluster, tmp_path):
    """A table at version 1."""
    shared_cluster.run("submit", tmp_path.name, stdin=b"first\n")
    return tmp_path.name


@contextlib.contextmanager
def upload_under_way(cluster, *words):
    """Holds its place in the table's queue until the block ends."""
    with cluster.start(*words, stdin=subprocess.PIPE) as client:
        client.stderr.readline()
        yield client
        client.errors = client.communicate(b"ahead\n")[1]


def tag_of(api, table):
    return api.open("HEAD", f"/v1/tables/{table}/keys").headers["ETag"]


def put(api, target, headers=None):
    return api.call("PUT", f"/v1/tables/{target}", b"put\n", headers, status=202)["job"]


def verdict(api, job):
    return api.get(f"/v1/jobs/{job}?wait=60s")["state"]


@pytest.mark.parametrize("condition", ["tag", "number"])
def test_a_condition_does_not_pass_to_a_new_table_of_that_name(shared_cluster, name, condition):
    api = Api(shared_cluster)
    with upload_under_way(shared_cluster, "submit", name):
        by_tag = {"If-Match": tag_of(api, name)}
        job = put(api, name, by_tag) if condition == "tag" else put(api, f"{name}?if_version=1")
        shared_cluster.run("rm", name)
    assert verdict(api, job) == "failed" and read(shared_cluster, name) == [b"ahead"]
    api.call("DELETE", f"/v1/tables/{name}", headers=by_tag, status=412)


@pytest.mark.parametrize("header", [{"If-Match": "*"}, {"If-None-Match": '"7-0123456789ab"'}])
def test_a_condition_that_still_holds_outlasts_another_commit(shared_cluster, name, header):
    api = Api(shared_cluster)
    with upload_under_way(shared_cluster, "submit", name):
        job = put(api, name, header)
    assert verdict(api, job) == "committed" and read(shared_cluster, name) == [b"put"]


def test_a_retry_with_a_condition_gives_the_first_job_but_a_new_request_is_judged(shared_cluster, name):
    api = Api(shared_cluster)
    header = {"If-Match": tag_of(api, name)}
    job = put(api, f"{name}?request_id=a", header)
    assert verdict(api, job) == "committed" and put(api, f"{name}?request_id=a", header) == job
    api.call("PUT", f"/v1/tables/{name}?request_id=b", b"put\n", header, status=412)
    api.call("PUT", f"/v1/tables/{name}?request_id=a", b"put\n", {"If-Match": "*"}, status=409)


def test_a_merge_that_is_still_uploading_fails_after_a_rollback(shared_cluster, name):
    shared_cluster.run("submit", name, stdin=b"second\n")
    with upload_under_way(shared_cluster, "merge", name) as merge:
        shared_cluster.run("rollback", name, 2)
    assert merge.returncode == 0, "a rollback to the current version is none"
    with upload_under_way(shared_cluster, "merge", name) as merge:
        shared_cluster.run("rollback", name)
    assert merge.returncode == 1 and b"was rolled back" in merge.errors
    assert read(shared_cluster, name) == [b"second"]


def test_an_empty_guard_is_refused_over_http(shared_cluster, name):
    api = Api(shared_cluster)
    api.call("PUT", f"/v1/tables/{name}?max_shrink=", b"put\n", status=400)
    api.call("POST", "/v1/jobs", {"table": name, "dataset": "d", "if_version": ""}, status=400)
    api.call("PUT", f"/v1/tables/{name}?request_id=", b"put\n", status=400)


def test_no_field_of_a_change_is_ignored(shared_cluster, name):
    api = Api(shared_cluster)
    shared_cluster.run("submit", name, stdin=b"second\n")
    for body in {"if_version": 99}, b"if_version=99":
        api.call("DELETE", f"/v1/tables/{name}", body, status=400)
    api.call("POST", f"/v1/tables/{name}/rollback", {"version": 2}, status=400)
    api.call("POST", f"/v1/tables/{name}/takedowns", b'{"prefixes": ["a"], "prefixes": ["s"]}', status=400)
    assert read(shared_cluster, name) == [b"second"]
    assert api.call("POST", f"/v1/tables/{name}/rollback", {})["current"] == 1


def test_a_stale_tag_is_refused_at_once_and_a_later_takedown_fails_no_upload(shared_cluster, name):
    api = Api(shared_cluster)
    with upload_under_way(shared_cluster, "submit", name) as ahead:
        stale = {"If-Match": '"1-0123456789ab"'}
        api.call("PUT", f"/v1/tables/{name}?request_id=a", b"put\n", stale, status=412)
        job = put(api, name, {"If-Match": tag_of(api, name)})
        shared_cluster.run("takedown", "add", name, "--prefix", "other")
        ahead.kill()
    assert verdict(api, job) == "committed"
