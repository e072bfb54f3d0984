"""A `submit` does not bring back what a merge or a delete has removed, unless it is told to."""

import random

import pytest
from cluster_fixture import Cluster
from http_client import Api
from placed_input import check_answer, deal, place, report_of
from sorted_keys import as_lines, job_of, read, submit

KEYS = sorted(
    b"org,%s)/%d 20200101000000 http://%s.org/%d text/html 200 D - - 1 2 a.gz" % (host, page, host, page)
    for host in (b"a", b"gone", b"z")
    for page in range(1200)
)
LISTED, PREFIX = [KEYS[0], KEYS[-1]], "org,gone)"
LEFT = [key for key in KEYS if key not in LISTED and not key.startswith(PREFIX.encode())]


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    folder = tmp_path_factory.mktemp("marks")
    roots = ["--output-root", folder, "--input-root", folder]
    with Cluster(folder, memory="64M", options=roots) as started:
        yield started


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def remove(cluster, table, keys=LISTED, prefixes=(PREFIX,)):
    words = [f"--remove-prefix={prefix}" for prefix in prefixes]
    return cluster.run("merge", table, "/dev/null", "--remove", "-", *words, stdin=as_lines(keys))


def is_refused(cluster, table, *words, keys=KEYS):
    before = cluster.json("versions", table, "--json")["current"]
    done = cluster.run("submit", table, *words, stdin=as_lines(keys), check=False)
    if done.returncode != 0:
        assert done.returncode == 1 and b"--undo-removals" in done.stderr, done.stderr
        assert cluster.json("versions", table, "--json")["current"] == before
    return done.returncode != 0


@pytest.mark.parametrize("kind", ["file", "local", "shared", "dataset", "scratch"])
def test_the_usual_night_is_refused_until_it_says_what_it_wants(nodes, name, kind):
    def night(keys):
        pattern = place(nodes, name, deal(keys, 4))
        files = sorted(nodes.inputs.glob(f"{name}-n*"))
        if kind == "dataset":
            nodes.run("load", name, *files)
        return {
            "file": files,
            "local": ["--local", pattern],
            "shared": ["--shared", nodes.inputs / f"{name}-n*"],
            "dataset": ["--dataset", name],
            "scratch": ["--local", pattern, "--from-scratch"],
        }[kind]

    words = night(KEYS + LISTED)
    nodes.run("submit", name, *words)
    remove(nodes, name)
    assert is_refused(nodes, name, *words)
    for is_later in False, True:
        done = nodes.run("submit", name, *words, "--keep-removed", "--max-shrink=0")
        report = report_of(nodes, job_of(done))
        check_answer(nodes, name, report, LEFT)
        assert report["removals"]["kept_out"] == report["dropped"]["removed"] == 1204
        assert b"left out 1,204 keys" in done.stderr
        assert (report["files_reused"] > 0) == (is_later and kind != "scratch")
    assert is_refused(nodes, name, *words)
    nodes.run("submit", name, *words, "--undo-removals")
    assert read(nodes, name) == sorted(KEYS + LISTED)
    assert not is_refused(nodes, name, *night(KEYS))


def test_input_without_the_keys_needs_no_option_and_the_marks_outlast_it(nodes, name):
    submit(nodes, name, keys=KEYS)
    remove(nodes, name)
    for _ in range(3):
        assert not is_refused(nodes, name, keys=LEFT)
    assert not is_refused(nodes, name, "--remove-prefix", PREFIX, keys=KEYS[1:-1])
    for key in LISTED[0], PREFIX.encode() + b"/never seen":
        assert is_refused(nodes, name, keys=[*LEFT, key])


@pytest.mark.parametrize("verb", ["merge", "append"])
def test_a_key_that_is_added_again_loses_its_mark_and_no_other_does(nodes, name, verb):
    again, file = [KEYS[0], *KEYS[1200:2000]], nodes.inputs / name
    file.write_bytes(as_lines(KEYS))
    submit(nodes, name, file)
    remove(nodes, name)
    submit(nodes, name, file, "--keep-removed")
    nodes.run(verb, name, stdin=as_lines(again))
    submit(nodes, name, file, "--keep-removed", "--discard-appended")
    assert read(nodes, name) == sorted(LEFT + again)
    assert not is_refused(nodes, name, keys=LEFT + again)
    assert is_refused(nodes, name, keys=[*LEFT, KEYS[2000]])
    remove(nodes, name, [])
    assert is_refused(nodes, name, keys=[*LEFT, KEYS[1200]])


def test_deletes_leave_marks_and_use_up_no_kept_version(nodes, name):
    api = Api(nodes)
    for _ in range(2):
        submit(nodes, name, "-u", "--mirror=before-commit", keys=KEYS)
    for key in KEYS[:5]:
        assert api.call("POST", f"/outback/{name}/delete", key) == b"Deleted 1 records\n"
    assert [one["version"] for one in nodes.json("versions", name, "--json")["versions"]] == [1, 2, 6, 7]
    assert api.run_job("PUT", f"/v1/tables/{name}", as_lines(KEYS))["state"] == "failed"
    api.call("POST", f"/outback/{name}", KEYS[1])
    job = api.run_job("PUT", f"/v1/tables/{name}?keep_removed=true&discard_appended=true", as_lines(KEYS))
    assert job["state"] == "committed" and read(nodes, name) == [KEYS[1], *KEYS[5:]]


def test_marks_go_with_their_version_through_rollbacks_and_backups_and_end_with_the_table(nodes, name):
    copy, backups = f"{name}-copy", nodes.folder.parent / f"{name}-backups"
    submit(nodes, name, "--keep=3", keys=KEYS)
    remove(nodes, name)
    nodes.run("backup", name, backups)
    nodes.run("rollback", name)
    assert not is_refused(nodes, name)
    nodes.run("rollback", name, 2)
    assert is_refused(nodes, name)
    nodes.run("rm", name)
    submit(nodes, name, keys=KEYS)

    nodes.run("restore", copy, backups)
    remove(nodes, copy, [KEYS[1]], ())
    assert submit(nodes, copy, "--keep-removed", keys=KEYS)["keys"] == len(LEFT) - 1


def test_a_removal_that_is_ahead_in_the_queue_counts(nodes, name):
    file = nodes.inputs / name
    file.write_bytes(as_lines(KEYS))
    submit(nodes, name, file)
    merge = nodes.start("merge", name, "--remove-prefix", PREFIX, stdin=-1)
    merge.stderr.readline()
    jobs = [
        nodes.run("submit", name, file, "--detach", *words).stdout.decode().strip()
        for words in ([], ["--keep-removed"])
    ]
    merge.communicate(b"")
    assert [nodes.run("job", "wait", job, check=False).returncode for job in jobs] == [1, 0]
    assert read(nodes, name, "--prefix", PREFIX) == []


def test_long_lists_are_remembered_until_they_do_not_fit_and_then_every_submit_is_refused(cluster):
    keys = sorted({b"%016x" % random.Random(number).getrandbits(64) for number in range(400_000)})
    submit(cluster, "t", keys=keys)
    remove(cluster, "t", keys[::2], ())
    cluster.run("merge", "t", stdin=as_lines(keys[:100_000:2]))
    cluster.restart(cluster.leader())
    left = sorted(keys[1::2] + keys[:100_000:2])
    check_answer(cluster, "t", submit(cluster, "t", "--keep-removed", keys=keys), left)

    assert b"more removals than it can remember" in remove(cluster, "t", keys[1::2], ()).stderr
    assert is_refused(cluster, "t", "--keep-removed", keys=keys[:1])
    submit(cluster, "t", "--undo-removals", keys=keys[:2])
    assert not is_refused(cluster, "t", keys=keys[:3])


def test_a_submit_says_if_it_drops_keys_after_merges_have_added_some(nodes, name):
    def warns(keys):
        return b"merges had added 100 keys" in nodes.run("submit", name, stdin=as_lines(keys)).stderr

    for night, is_lossy in (KEYS, False), (KEYS[100:], True):
        submit(nodes, name, keys=KEYS[100:])
        nodes.run("merge", name, stdin=as_lines(KEYS[:100]))
        assert warns(night) == is_lossy
    assert not warns(KEYS[200:])
