"""`load`, `submit` and `job` on a running cluster."""

import contextlib
import gzip
import json
import os
import pty
import subprocess

import pytest
from cluster_fixture import run, wait_until
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, odd_keys, read, submit, table_names, urls

INPUT_KINDS = ["upload", "dataset", "local-dataset", "shared", "local"]
HEADER = b" CDX N b a m s k r M S V g"


@pytest.fixture
def name(tmp_path):
    """A table's name of this test's own."""
    return tmp_path.name


def place(cluster, name, kind, contents):
    """Writes one file a node, and returns the words that make `submit` read them in this way."""
    folder = cluster.inputs / name
    folder.mkdir()
    files = [folder / f"n{node}.keys" for node in range(len(contents))]
    for file, content in zip(files, contents):
        file.write_bytes(content)
    own_files = ["--local", folder / "{node}.*"]
    if kind.endswith("dataset"):
        cluster.run("load", name, *(files if kind == "dataset" else own_files))
        return ["--dataset", name]
    return {"upload": files, "shared": ["--shared", folder / "*"], "local": own_files}[kind]


def deal(keys):
    return [as_lines(keys[node::4]) for node in range(4)]


def zstd(data):
    return subprocess.run(["zstd", "-c"], input=data, capture_output=True, check=True).stdout


@pytest.mark.parametrize("kind", INPUT_KINDS)
def test_each_kind_of_input_is_sorted_and_reported(shared_cluster, name, kind):
    keys = urls(20_000) + odd_keys(2_000)
    report = submit(shared_cluster, name, *place(shared_cluster, name, kind, deal(keys)), "--part-size=100K")
    assert read(shared_cluster, name) == sorted(keys)
    assert (report["state"], report["crash_free"], report["unknown"]) == ("committed", True, [])
    assert (report["keys"], report["input_bytes"], report["nodes"]) == (len(keys), len(as_lines(keys)), 4)
    assert report["parts"] == len(shared_cluster.json("ls", name, "--json")["parts"])
    assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(keys)
    assert report["sort_bound"] == 2 * report["distinguishing_prefix_sum"] + 4 * 256 * 1024
    assert 0 < report["bytes"]["sort"] <= report["sort_bound"]
    assert (report["bytes"]["load"] > 0) == (kind in ("upload", "local"))  # local lists are compared
    assert [node["name"] for node in report["per_node"]] == ["n0", "n1", "n2", "n3"]
    assert (
        report["total_bytes"] == sum(report["bytes"].values()) == sum(n["sent"] for n in report["per_node"])
    )


@pytest.mark.parametrize("kind", INPUT_KINDS)
def test_headers_are_dropped_only_on_request_and_everything_adds_up(shared_cluster, name, kind):
    files = [[HEADER, b"b", b"a", HEADER], [b"!meta 1", b"!meta 2", b"a", b"!late"], [HEADER], [b"b", b"c"]]
    words = place(shared_cluster, name, kind, [as_lines(lines) for lines in files])
    everything = [line for lines in files for line in lines]
    submit(shared_cluster, name, *words)
    assert read(shared_cluster, name) == sorted(everything)

    report = submit(shared_cluster, name, *words, "--skip-cdx-header", "-u")
    assert read(shared_cluster, name) == [b"!late", b"a", b"b", b"c"]
    assert (report["keys"], report["dropped"]) == (4, {"duplicates": 2, "headers": 5, "removed": 0})
    assert (report["input_keys"], report["input_bytes"]) == (11, len(as_lines(everything)))
    before_unique = [b"!late", b"a", b"a", b"b", b"b", b"c"]
    assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(before_unique)


@pytest.mark.parametrize("mode", ["after-commit", "before-commit", "never"])
def test_mirror_modes(shared_cluster, name, mode):
    keys = urls(10_000)
    at_commit = submit(shared_cluster, name, "--mirror", mode, "--optimize", "cpu", keys=keys)
    assert mode != "before-commit" or at_commit["mirror_state"] == "done"
    mirrored = mode != "never"
    waited = shared_cluster.run("job", "wait", at_commit["job"], "--mirrored", check=False)
    assert waited.returncode == (0 if mirrored else 1)
    report = shared_cluster.json("job", "report", at_commit["job"])
    assert (report["mirror_state"], report["bytes"]["mirror"] > 0) == (
        "done" if mirrored else "off",
        mirrored,
    )
    for part in shared_cluster.json("ls", name, "--json")["parts"]:
        assert (part["mirrored"], len(part["machines"])) == (mirrored, 2 if mirrored else 1)
    shared_cluster.run("verify", name)
    assert read(shared_cluster, name) == sorted(keys)


def test_asking_for_the_report_does_not_stop_the_mirror(cluster):
    cluster.run("gen", "binary", "--size", "100M", "--shards", 4, "--dir", cluster.inputs)
    job = cluster.run("submit", "t", "--shared", cluster.inputs / "*", "--detach").stdout.decode().strip()
    cluster.run("job", "wait", job)
    wait_until(lambda: cluster.json("job", "report", job)["mirror_state"] == "done", "the mirror")
    assert "copy_failed" not in cluster.log(cluster.leader())


CONTENTS: dict[str, tuple[list[bytes], list[bytes]]] = {
    "empty": ([b""], []),
    "one empty key": ([b"\n"], [b""]),
    "fewer keys than nodes": ([b"b\na\n"], [b"a", b"b"]),
    "no last line end": ([b"one\ntwo", b"three\nfour"], [b"four", b"one", b"three", b"two"]),
    "case and punctuation": (["é\nb\n_b\nB\na-c\nab\n".encode()], "B _b a-c ab b é".encode().split()),
    "an empty gzip member": ([b"".join(map(gzip.compress, [b"c\n", b"", b"a\n"]))], [b"a", b"c"]),
    "a key across gzip members": ([gzip.compress(b"z\nha") + gzip.compress(b"lf\n")], [b"half", b"z"]),
    "keys that look packed": ([b"a\n", gzip.compress(b"\x28\xb5\x2f\xfd\n")], [b"\x28\xb5\x2f\xfd", b"a"]),
    "the longest key": ([b"k" * 2**20 + b"\nl\nk\n"], [b"k", b"k" * 2**20, b"l"]),
}


@pytest.mark.parametrize("kind", ["upload", "shared"])
@pytest.mark.parametrize("case", CONTENTS)
def test_awkward_input(shared_cluster, name, kind, case):
    contents, expected = CONTENTS[case]
    report = submit(shared_cluster, name, *place(shared_cluster, name, kind, contents))
    assert (read(shared_cluster, name), report["keys"]) == (expected, len(expected))
    shared_cluster.run("verify", name)


def test_a_million_copies_of_one_key_overload_no_part(shared_cluster, name):
    keys = [b"hot" * 4] * 1_000_000 + urls(1_000)
    report = submit(shared_cluster, name, "--part-size", "1M", keys=keys)
    assert max(part["bytes"] for part in shared_cluster.json("ls", name, "--json")["parts"]) <= 2**20
    assert max(node["received"] for node in report["per_node"]) < len(as_lines(keys)) / 20
    assert read(shared_cluster, name) == sorted(keys)


DAMAGE = {
    "cut gzip": lambda lines: gzip.compress(lines)[:-100],
    "cut zstd": lambda lines: zstd(lines)[:-4],
    "overlong key": lambda lines: lines + b"k" * (2**20 + 1),
}


@pytest.mark.parametrize("kind", ["upload", "shared", "local"])
@pytest.mark.parametrize("damage", DAMAGE)
def test_a_bad_file_is_named_and_the_old_table_stays(shared_cluster, name, tmp_path, kind, damage):
    submit(shared_cluster, name, keys=[b"old"])
    contents = deal(urls(4_000))
    contents[2] = DAMAGE[damage](contents[2])
    words = place(shared_cluster, name, kind, contents)
    done = shared_cluster.run("submit", name, *words, "--report", tmp_path / "report.json", check=False)
    assert done.returncode == 1 and b"n2.keys" in done.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["job"], report["state"], report["keys"]) == (job_of(done), "failed", 0)
    assert "n2.keys" in report["error"]
    waited = shared_cluster.run("job", "wait", report["job"], check=False)
    assert waited.returncode == 1 and b"n2.keys" in waited.stderr
    assert read(shared_cluster, name) == [b"old"]


@pytest.mark.parametrize(
    "words, code, named",
    [
        (["submit", "NAME", "absent.txt"], 1, "absent.txt"),
        (["submit", "NAME", "."], 1, "folder"),
        (["submit", "NAME", "--shared", "absent-*"], 1, "/absent-*"),
        (["submit", "NAME", "--local", "absent-{node}"], 1, "/absent-"),
        (["submit", "NAME", "--shared", "../cluster/cluster.json"], 1, "root"),
        (["submit", "NAME", "--dataset", "absent"], 1, "absent"),
        (["submit", "NAME", "--report", "absent/report.json"], 1, "absent/report.json"),
        (["load", "NAME", "absent.txt"], 1, "absent.txt"),
        (["load", "NAME", "--local", "absent-*"], 1, "/absent-*"),
        (["submit", "NAME", "a.txt", "--shared", "*"], 2, "--shared"),
        (["submit", "NAME", "--part-size", "0"], 2, "--part-size"),
        (["submit", "NAME", "--mirror", "twice"], 2, "--mirror"),
        (["submit", "NAME", "--patience", "soon"], 2, "--patience"),
        (["submit", "../NAME"], 2, "../NAME"),
        (["load", ".NAME"], 2, ".NAME"),
        (["job", "status", "nonsense"], 2, "nonsense"),
        (["job", "wait", "0123456789ab"], 1, "0123456789ab"),
    ],
)
def test_mistakes_are_named_and_commit_nothing(shared_cluster, name, words, code, named):
    words = [name if word == "NAME" else word for word in words]
    done = shared_cluster.run(*words, check=False, cwd=shared_cluster.inputs)
    assert (done.returncode, done.stdout) == (code, b"") and named in done.stderr.decode()
    assert name not in table_names(shared_cluster) + table_names(shared_cluster, "datasets")


def test_a_command_without_a_cluster_says_how_to_name_one():
    done = run("ls", check=False)
    assert done.returncode == 2 and b"PREFIXSORT_CLUSTER" in done.stderr


def test_a_detached_job_can_be_followed(shared_cluster, name):
    job = shared_cluster.run("submit", name, "--detach", stdin=b"b\na\n").stdout.decode().strip()
    assert b"2 keys" in shared_cluster.run("job", "wait", job).stderr
    assert shared_cluster.json("job", "status", job, "--json")["state"] == "committed"
    listed = [line.split()[:3] for line in shared_cluster.run("job", "list").stdout.decode().splitlines()]
    assert [job, name, "committed"] in listed
    assert shared_cluster.run("job", "cancel", job, check=False).returncode == 1
    assert read(shared_cluster, name) == [b"a", b"b"]


def test_a_cancelled_job_commits_nothing(shared_cluster, name):
    client = shared_cluster.start("submit", name, stdin=subprocess.PIPE)
    job = client.stderr.readline().split()[1].decode()
    shared_cluster.run("job", "cancel", job)
    _, messages = client.communicate(b"late\n", timeout=60)
    assert client.returncode == 1 and b"cancelled" in messages
    assert shared_cluster.json("job", "status", job, "--json")["state"] == "cancelled"
    assert name not in table_names(shared_cluster)


def test_wait_and_cancel_exit_by_the_verdict(shared_cluster, name):
    client = shared_cluster.start("load", name, stdin=subprocess.PIPE)

    def open_loads():
        jobs = shared_cluster.json("job", "list", "--json")["jobs"]
        return [job["job"] for job in jobs if job["state"] == "loading" and not job["table"]]

    load = wait_until(open_loads, "the load")[-1]
    shared_cluster.run("job", "cancel", load)
    client.communicate(b"late\n", timeout=60)
    assert client.returncode == shared_cluster.run("job", "wait", load, check=False).returncode == 1
    assert shared_cluster.run("submit", name, "--dataset", name, check=False).returncode == 1

    committed = submit(shared_cluster, name, keys=[b"a"])["job"]
    assert shared_cluster.run("job", "cancel", committed, check=False).returncode == 1
    shared_cluster.run("job", "wait", committed)
    assert shared_cluster.run("cat", name).stdout == b"a\n"


def test_several_datasets_in_one_job_and_one_more_the_next_night(shared_cluster, name):
    texts = [b"".join(b"%d of %d\n" % (key, night) for key in range(20_000)) for night in range(3)]
    words = []
    for night, text in enumerate(texts):
        shared_cluster.run("load", f"{name}-{night}", stdin=text)
        words += ["--dataset", f"{name}-{night}"]
    for nights, reused in [(2, 0), (3, 2), (3, 3), (1, 0)]:
        report = submit(shared_cluster, name, *words[: 2 * nights], *words[:2])
        assert report["files_reused"] == reused
        keys = b"".join(texts[:nights]).splitlines(keepends=True)
        assert shared_cluster.run("cat", name).stdout == b"".join(sorted(keys))
    assert b"absent" in shared_cluster.run("submit", name, *words, "--dataset", "absent", check=False).stderr


def test_a_dataset_can_be_replaced_and_removed(shared_cluster, name):
    shared_cluster.run("load", name, stdin=b"first\n")
    shared_cluster.run("load", name, stdin=b"second\n")
    submit(shared_cluster, name, "--dataset", name)
    shared_cluster.run("rm", "--dataset", name)
    assert name not in table_names(shared_cluster, "datasets")
    assert read(shared_cluster, name) == [b"second"]


def test_progress_is_drawn_on_a_terminal_only(shared_cluster, name):
    assert b"\r" not in shared_cluster.run("submit", name, stdin=b"a\n").stderr
    screen, terminal = pty.openpty()
    shared_cluster.start("submit", name, "--allow-empty", stderr=terminal).communicate(timeout=60)
    os.close(terminal)
    shown = b""
    with contextlib.suppress(OSError):
        while piece := os.read(screen, 4096):
            shown += piece
    os.close(screen)
    assert b"\rloading" in shown and b"\r\x1b[Kcommitted" in shown


def test_a_load_goes_round_a_paused_node_and_a_dead_one(make_cluster):
    cluster = make_cluster(nodes=6)
    paused, dead = [node for node in ["n3", "n4", "n5"] if node != cluster.leader()][:2]
    keys = urls(60_000)
    client = cluster.start("submit", "t", stdin=subprocess.PIPE)
    client.stderr.readline()  # it has chosen its nodes
    cluster.pause(paused)
    cluster.kill(dead)
    _, messages = client.communicate(as_lines(keys), timeout=120)
    assert client.returncode == 0, messages
    assert read(cluster, "t") == sorted(keys)
    (cluster.inputs / "keys").write_bytes(b"key\n")
    done = cluster.run("load", "d", "--local", cluster.inputs / "*", "--patience=1s", check=False)
    assert done.returncode == 1 and b"is down" in done.stderr


def test_chunks_that_lose_a_copy_during_a_load_get_another(make_cluster):
    cluster = make_cluster(nodes=6)
    first, second = [node for node in ["n3", "n4", "n5"] if node != cluster.leader()][:2]
    keys = urls(150_000)
    client = cluster.start("load", "d", stdin=subprocess.PIPE)
    client.stdin.write(as_lines(keys))
    wait_until(lambda: len(list(cluster.dir(first).rglob("chunk-*"))) >= 10, "chunks")
    cluster.destroy(first)
    _, messages = client.communicate(timeout=120)
    assert client.returncode == 0, messages
    cluster.destroy(second)
    submit(cluster, "t", "--dataset", "d", "--patience", "10s")
    assert read(cluster, "t") == sorted(keys)


def test_a_waiting_client_learns_the_verdict_after_a_restart_of_the_whole_cluster(cluster):
    keys = urls(8_000)
    words = place(cluster, "t", "local", deal(keys))
    absent = next(node for node in ["n3", "n2"] if node != cluster.leader())
    cluster.kill(absent)  # it alone has some of the input, so the job has to wait
    client = cluster.start("submit", "t", *words)
    job = client.stderr.readline().split()[1].decode()
    wait_until(lambda: cluster.run("job", "status", job, check=False).returncode == 0, "the job")
    cluster.down()
    assert client.poll() is None
    cluster.up()
    _, messages = client.communicate(timeout=120)
    assert client.returncode == 0 and b"committed t" in messages
    assert read(cluster, "t") == sorted(keys)


def test_cdx_lines_arrive_unchanged_though_they_travel_folded(shared_cluster, name):
    keys = [
        b"org,example)/%d/page 2024010112000%d https://www.example.org/%d/%s text/html %d"
        % (
            number // 3,
            number % 2,
            number // 3,
            [b"page", b"Page", b"\xffpage"][number % 7 % 3],
            number * 7919,
        )
        for number in range(60_000)
    ]
    submit(shared_cluster, name, *place(shared_cluster, name, "local", deal(keys)))
    assert read(shared_cluster, name) == sorted(keys)


@pytest.mark.parametrize("words", [["KEYS"], ["--shared", "KEYS"], ["--remove", "KEYS"], ["--no-such"]])
def test_a_report_that_is_named_by_mistake_destroys_no_input(shared_cluster, tmp_path, words):
    (keys := tmp_path / "keys").write_bytes(b"b\na\n")
    words = [keys if word == "KEYS" else word for word in words]
    done = shared_cluster.run("submit", "slip", *words, "--report", keys, stdin=b"c\n", check=False)
    assert (done.returncode, keys.read_bytes()) == (2, b"b\na\n")
