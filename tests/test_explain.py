"""`job explain` on a running cluster."""

import json

from cluster_fixture import wait_until
from http_client import Api
from sorted_keys import as_lines, job_of, submit, urls


def explain(cluster, job, *words):
    """The text must print too."""
    assert job in cluster.run("job", "explain", job, *words).stdout.decode()
    return cluster.json("job", "explain", job, "--json", *words)


def phases(explanation):
    return {phase["phase"]: phase for phase in explanation["phases"]}


def test_it_agrees_with_the_report_and_costs_the_job_nothing(shared_cluster):
    cluster = shared_cluster
    job = submit(cluster, "explained", keys=urls(100_000))["job"]
    cluster.run("job", "wait", job, "--mirrored")
    report = cluster.json("job", "report", job)
    told = explain(cluster, job, "--link-mbit", "8")
    assert (told["measured_nodes"], told["unmeasured"], told["link_mbit"]) == (4, [], 8)
    verdict = told["to_verdict"]
    assert verdict["seconds"] == report["seconds"] and abs(sum(verdict["shares"].values()) - 1) < 0.01
    assert abs(4 * verdict["bytes_a_node"] - report["bytes"]["sort"] - report["bytes"]["replication"]) < 4
    assert abs(verdict["link_limit"] - verdict["bytes_a_node"] / 1e6) < 0.001
    assert told["to_mirror"]["seconds"] == report["phases"]["mirrored"] == told["timeline"][-1]["until"]
    assert 0 < phases(told)["read"]["half"] <= phases(told)["ranges"]["last"] <= report["seconds"]
    assert Api(cluster).get(f"/v1/jobs/{job}/explain?link_mbit=8")["to_verdict"]["link_limit"] > 0
    assert cluster.json("job", "report", job)["bytes"]["sort"] == report["bytes"]["sort"]

    merged = explain(cluster, job_of(cluster.run("merge", "explained", stdin=b"new\n")))
    assert merged["to_mirror"] is None and phases(merged)["ranges"]["last"] > 0


def test_failed_jobs_and_wrong_questions(shared_cluster):
    cluster, api = shared_cluster, Api(shared_cluster)
    job = job_of(cluster.run("submit", "absent", "--shared", cluster.inputs / "absent", check=False))
    assert explain(cluster, job)["state"] == api.get(f"/v1/jobs/{job}/explain")["state"] == "failed"
    assert cluster.run("job", "explain", "123", check=False).returncode == 1
    assert cluster.run("job", "explain", job, "--link-mbit", "-1", check=False).returncode == 2
    api.get("/v1/jobs/123/explain", status=404)
    api.get(f"/v1/jobs/{job}/explain?link_mbit=fast", status=400)


def test_it_outlasts_a_leader_and_names_the_nodes_that_it_lacks(cluster):
    for node in range(4):
        (cluster.inputs / f"n{node}.txt").write_bytes(as_lines(urls(20_000)))
    leader = cluster.leader()
    paused = next(node for node in ["n3", "n2"] if node != leader)
    cluster.pause(paused)
    detached = cluster.run("submit", "t", "--local", cluster.inputs / "{node}.txt", "--detach")
    job = detached.stdout.decode().strip()
    wait_until(lambda: cluster.json("job", "status", job, "--json")["seconds"] > 3, "the job to wait")
    running = explain(cluster, job)
    assert (running["state"], running["unmeasured"]) == ("running", [paused])
    cluster.resume(paused)
    cluster.run("job", "wait", job, "--mirrored")
    before = explain(cluster, job)
    assert before["measured_nodes"] == 4 and before["to_verdict"]["shares"]["computing"] < 0.5

    cluster.kill(leader)
    cluster.restart(leader)
    cluster.leader()
    after = explain(cluster, job)
    assert after["unmeasured"] == [leader] and phases(after)["read"]["nodes"] == 3, json.dumps(after)

    cluster.down()
    cluster.up()
    forgotten = explain(cluster, job, "--link-mbit", "100")
    assert forgotten["measured_nodes"] == 0 and forgotten["to_verdict"]["link_limit"] > 0
    assert Api(cluster).get(f"/v1/jobs/{job}/explain")["timeline"] == []
