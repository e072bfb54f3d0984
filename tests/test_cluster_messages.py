"""What a job's messages advise when a node is gone, or the job has been tried before."""

import pytest


def test_local_input_on_a_dead_node_can_be_left_out_as_advised(cluster):
    for node in range(4):
        (cluster.inputs / f"n{node}.txt").write_text(f"{node}\n")
    cluster.destroy("n3")
    words = ["submit", "t", "--local", cluster.inputs / "{node}.txt", "--patience", "1s"]
    assert b"--nodes ^n3" in cluster.run(*words, check=False).stderr
    cluster.run(*words, "--nodes", "^n3")
    assert cluster.run("cat", "t").stdout == b"0\n1\n2\n"


@pytest.mark.parametrize("kind", ["upload", "shared"])
def test_a_repeat_of_a_failed_job_says_that_it_is_one(shared_cluster, kind):
    shared_cluster.run("submit", kind, "-", stdin=b"a\nb\n")
    file = shared_cluster.inputs / f"shrunk-{kind}.txt"
    file.write_text("a\n")
    source = [file] if kind == "upload" else ["--shared", file]
    words = ["submit", kind, *source, "--max-shrink", "1", "--request-id", "night"]
    first, second = (shared_cluster.run(*words, check=False) for _ in range(2))
    assert (first.returncode, second.returncode) == (1, 1)
    assert b"--request-id already" not in first.stderr
    assert b"--request-id already" in second.stderr
