"""Tokens that have one right over HTTP."""

import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from http_client import Api
from sorted_keys import submit


def create(cluster, *options):
    return cluster.run("token", "create", *options).stdout.decode().removesuffix("\n")


def holder_of(token, cluster, node=0):
    api = Api(cluster, node)
    api.token = token
    return api


def statuses(token, cluster, nodes):
    return {holder_of(token, cluster, node).open("GET", "/v1/tables").status for node in nodes}


@pytest.mark.parametrize("right", ["read", "append", "read,append", "write"])
@pytest.mark.parametrize("is_limited", [False, True])
def test_each_right_allows_only_its_requests(shared_cluster, right, is_limited):
    own, other = (f"{name}-{len(right)}-{is_limited}" for name in ("own", "other"))
    for table in own, other:
        submit(shared_cluster, table, keys=[b"a"])
    token = create(shared_cluster, "--allow", right, *["--table", own] * is_limited)
    api = holder_of(token, shared_cluster, 1)

    def check(needed, method, path, body=None, is_covered=True):
        response = api.open(method, path, json.dumps(body) if isinstance(body, dict) else body)
        is_allowed = is_covered and needed != "all" and (needed in right or right == "write")
        assert response.status < 300 if is_allowed else response.status == 403, (path, response.read())

    for table in own, other:
        job = Api(shared_cluster).get(f"/v1/tables/{table}")["job"]
        reads = ["", "/keys", "@1/keys?prefix=a", "/parts/0", "/cdx?url=a", "/versions"]
        for needed, method, path, body in [
            *(("read", "GET", f"/v1/tables/{table}{rest}", None) for rest in reads),
            ("read", "GET", f"/v1/jobs/{job}", None),
            ("read", "GET", f"/v1/jobs/{job}/report", None),
            ("write", "POST", f"/v1/tables/{table}/rollback?version=1", None),
            ("append", "POST", f"/v1/tables/{table}/append", b"b\n"),
            ("write", "POST", f"/v1/tables/{table}/takedowns", {"keys": ["c"]}),
            ("write", "GET", f"/v1/tables/{table}/takedowns", None),
            ("write", "POST", f"/v1/tables/{table}/takedowns/1/lift", None),
            ("write", "POST", f"/v1/tables/{table}/merge", b"d\n"),
            ("write", "POST", "/v1/jobs", {"table": table, "merge": True, "remove": "d"}),
            ("write", "DELETE", f"/v1/tables/{table}", None),
            ("write", "PUT", f"/v1/tables/{table}", b"e\n"),
        ]:
            check(needed, method, path, body, table == own or not is_limited)
    for path in ["/v1/jobs", "/v1/cluster", "/metrics", "/v1/output-roots"]:
        check("read", "GET", path, is_covered=not is_limited)
    check("all", "GET", "/v1/tokens")
    check("all", "POST", "/v1/tokens", {"allow": "write"})
    check("all", "DELETE", "/v1/tokens/any")
    check("all", "POST", "/v1/output-roots", {"root": "/"})


def test_a_token_for_some_tables_learns_nothing_of_the_others(shared_cluster):
    for table in ["seen", "unseen"]:
        submit(shared_cluster, table, keys=[b"a"])
    api = holder_of(create(shared_cluster, "--allow", "read", "--table", "seen"), shared_cluster)
    assert [table["name"] for table in api.get("/v1/tables")["tables"]] == ["seen"]
    for table in ["unseen", "absent", "unseen@7"]:
        for rest in ["keys", "cdx?url=a", "cdx?url=a&page=0", "parts/9"]:
            api.get(f"/v1/tables/{table}/{rest}", status=403)


def test_a_writer_cannot_have_a_job_read_the_secrets(cluster):
    api = holder_of(create(cluster, "--allow", "write"), cluster)
    job = {"table": "t", "shared": str(cluster.folder / "secrets" / "token")}
    cluster.run("cluster", "up", "--dir", cluster.folder, "--input-root", cluster.folder.parent)
    cluster.run("cluster", "sync")
    assert "input root" in api.call("POST", "/v1/jobs", job, status=403)["error"]
    (cluster.inputs / "keys").write_bytes(b"a\n")
    cluster.up()
    cluster.run("cluster", "sync")
    assert api.run_job("POST", "/v1/jobs", job)["state"] == "failed"
    job["shared"] = str(cluster.inputs / "keys")
    assert api.run_job("POST", "/v1/jobs", job)["state"] == "committed"


def test_no_job_reads_secrets_that_lie_under_an_input_root(make_cluster, tmp_path):
    credentials = tmp_path / "credentials"
    cluster = make_cluster(nodes=3, env={"AWS_SHARED_CREDENTIALS_FILE": str(credentials)})
    token, other_host = cluster.folder / "secrets" / "token", cluster.inputs / "host"
    shutil.copy(token, cluster.inputs / "moved")
    (cluster.folder / "link").symlink_to(cluster.inputs / "moved")
    (cluster.folder / "link").rename(token)
    credentials.symlink_to(other_host / "aws")
    for name in "aws", "cluster.json", "secrets/token", "n9/identity", "n9/agreed/bundle", "n9/secrets/keys":
        (other_host / name).parent.mkdir(parents=True, exist_ok=True)
        (other_host / name).write_bytes(b"a\n")
    (cluster.inputs / "link").symlink_to(other_host / "secrets/token")
    for name in ["moved", "link", "host/aws", "host/secrets/*", "host/n9/agreed/bundle"]:
        done = cluster.run("submit", "t", "--shared", cluster.inputs / name, check=False)
        assert done.returncode == 1 and b"among a cluster's secrets" in done.stderr, name
    cluster.run("submit", "t", "--shared", other_host / "n9/secrets/keys")


@pytest.mark.parametrize("is_local", [True, False])
def test_tokens_last_until_they_are_revoked(make_cluster, make_hosts, is_local):
    cluster = make_cluster(nodes=3) if is_local else make_hosts(3)
    first = create(cluster, "--allow", "read", "--name", "reading room", "--table", "a", "--table", "b")
    second = Api(cluster, 1).call("POST", "/v1/tokens", {"allow": "write"}, status=201)
    listed = json.loads(cluster.run("token", "list", "--json").stdout)
    assert listed == Api(cluster, 2).get("/v1/tokens")
    shown = [(one["name"], one["allow"], one["tables"]) for one in listed["tokens"]]
    assert shown == [("reading room", "read", ["a", "b"]), (second["name"], "write", [])]
    for token in first, second["token"]:
        assert statuses(token, cluster, range(3)) == {200}
        assert not subprocess.run(["grep", "-rlF", token, cluster.folder], capture_output=True).stdout
    refusal = cluster.run("cluster", "rotate", check=False).stderr.decode()
    assert second["name"] in refusal and "reading room" not in refusal
    key = cluster.folder / "secrets" / "ca-key.pem" if is_local else f"{cluster.file.parent}.ca-key.pem"
    assert second["name"] in cluster.run("cluster", "sync", "--authority-key", key).stderr.decode()
    cluster.run("cluster", "rotate")
    cluster.run("token", "revoke", "reading room")
    assert statuses(first, cluster, range(3)) == {401}
    assert statuses(second["token"], cluster, range(3)) == {200}
    Api(cluster, 2).call("DELETE", f"/v1/tokens/{second['name']}")
    assert statuses(second["token"], cluster, range(3)) == {401}


def test_tokens_made_at_once_on_all_nodes_are_all_kept_and_send_no_edit(make_hosts):
    hosts = make_hosts(3)
    hosts.run("cluster", "sync")
    hosts.file.write_text(json.dumps(json.loads(hosts.file.read_text()) | {"threads": 7}))

    def create_on(node):
        return Api(hosts, node).call("POST", "/v1/tokens", {"allow": "read"}, status=201)["token"]

    with ThreadPoolExecutor(3) as pool:
        made = pool.map(create_on, [0, 1, 2] * 2)
        tokens = [create(hosts, "--allow", "read"), *made]
    assert len(Api(hosts).get("/v1/tokens")["tokens"]) == len(tokens)
    assert all(statuses(token, hosts, range(3)) == {200} for token in tokens)
    assert json.loads(hosts.file_of(0).read_text())["threads"] != 7


def test_each_change_leaves_one_line_with_its_tokens_name_and_takedowns_keep_those(cluster):
    def logged(node):
        lines = [json.loads(line) for line in cluster.log(node).splitlines() if '"event":"change"' in line]
        return [re.sub(r"job \w+, |made revision.*, and ", "", line["message"]) for line in lines]

    leader = cluster.leader()
    lawyer = holder_of(create(cluster, "--allow=write", "--name=lawyer"), cluster)
    crawler = holder_of(create(cluster, "--allow=append", "--allow=read", "--name=crawler"), cluster)
    submit(cluster, "t", keys=[b"a"])
    crawler.call("POST", "/v1/tables/t/append", b"b\n")
    assert crawler.get("/v1/tables/t/keys") == b"a\nb\n"
    lawyer.call("POST", "/v1/tables/t/takedowns", {"prefixes": ["secret"]}, status=201)
    for _ in range(2):
        cluster.run("takedown", "lift", "t", 1)
    (takedown,) = lawyer.get("/v1/tables/t/takedowns")["takedowns"]
    assert (takedown["added_by"], takedown["lifted_by"]) == ("lawyer", "token")
    lawyer.call("POST", "/v1/tables/t/rollback", status=412)
    lawyer.call("POST", "/v1/tables/t/rollback?discard_appended=true")
    lawyer.call("DELETE", "/v1/tables/t")
    cluster.run("token", "revoke", "lawyer")
    assert logged(leader) == [
        "token: created token lawyer",
        "token: created token crawler",
        "token: started a submit of table t",
        "crawler: started an append to table t",
        "lawyer: added takedown 1 to t",
        "token: lifted takedown 1 of t",
        "lawyer: rolled table t back",
        "lawyer: removed table t",
        "token: revoked token lawyer",
    ]


def test_mistakes(shared_cluster):
    api = Api(shared_cluster)
    api.call("POST", "/v1/tokens", {"allow": "read", "name": "twice"}, status=201)
    api.call("POST", "/v1/tokens", {"allow": "read", "name": "twice"}, status=409)
    wrong: list[dict[str, object]] = [{"allow": "all"}, {"tables": []}, {"table": "t"}, {"tables": ["t@1"]}]
    wrong.append({"name": "a/b"})
    for fields in wrong:
        api.call("POST", "/v1/tokens", {"allow": "read"} | fields, status=400)
    api.call("DELETE", "/v1/tokens/absent", status=404)
    assert shared_cluster.run("token", "create", "--allow=read", "--table", "", check=False).returncode == 2
    assert shared_cluster.run("token", "revoke", "absent", check=False).returncode == 1
