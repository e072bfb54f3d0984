"""Takedowns: keys that no read gives, which a later submit leaves out and a merge keeps."""

import gzip
import json
import shutil
import subprocess

import pytest
from cluster_fixture import Cluster
from http_client import SPECIFICATION, Api
from placed_input import check_answer, deal, place, report_of
from sorted_keys import as_lines, job_of, read, submit

KEYS = sorted(
    b"org,%s)/%04d 20200101000000 http://x/ text/html 200 D - - 1 2 a.warc.gz" % (host, number)
    for host in (b"a", b"gone", b"gone-not", b"z")
    for number in range(1500)
)
PREFIX, LISTED = "org,gone)", [KEYS[0], KEYS[700], KEYS[-1]]
LEFT = [key for key in KEYS if not key.startswith(PREFIX.encode()) and key not in LISTED]


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    folder = tmp_path_factory.mktemp("takedowns")
    with Cluster(folder, options=["--output-root", folder]) as started:
        yield started


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def take_down(cluster, table, *words, listed=LISTED):
    words = words or ("--prefix", PREFIX, "--keys", "-")
    return cluster.run("takedown", "add", table, *words, stdin=as_lines(listed)).stdout.decode().strip()


@pytest.mark.parametrize("is_file", [False, True])
def test_what_takedowns_drop_is_no_shrinkage_but_excuses_none(nodes, name, is_file):
    def night(keys):
        if is_file:
            (nodes.inputs / name).write_bytes(as_lines(keys))
        words = [nodes.inputs / name] * is_file
        return nodes.run("submit", name, "--max-shrink=5", *words, stdin=as_lines(keys), check=False)

    keys = sorted(KEYS + KEYS[1500:3000])
    night(keys)
    take_down(nodes, name, "--prefix", PREFIX)
    assert b"would shrink by 10%" in night(keys[450:]).stderr
    assert night(keys).returncode == 0
    nodes.run("merge", name, "/dev/null")
    take_down(nodes, name, "--prefix", "org,z)")
    assert night(keys[300:]).returncode == 1
    assert night(keys).returncode == 0 and len(read(nodes, name)) == 3000
    assert night(keys[300:]).returncode == 1


def test_no_read_of_any_version_gives_the_keys(nodes, name):
    api, path = Api(nodes, node=1), f"/v1/tables/{name}"
    for keys in (KEYS + LISTED, KEYS):
        parts = submit(nodes, name, "--part-size=32K", "--mirror=before-commit", keys=keys)["parts"]
    tag = api.open("GET", f"{path}/keys?limit=1").headers["ETag"]
    assert api.get(f"{path}/cdx?url=gone.org/*").count(b"\n") == 1500
    take_down(nodes, name)

    assert read(nodes, name) == read(nodes, f"{name}@1") == LEFT
    assert [key for part in range(parts) for key in read(nodes, name, "--part", part)] == LEFT
    assert read(nodes, name, "--prefix", PREFIX + "/07") == read(nodes, name, "--prefix", KEYS[700]) == []
    assert api.get(f"{path}/keys?limit=2", headers={"If-None-Match": tag}) == as_lines(LEFT[:2])
    assert api.get(f"{path}/cdx?url=gone.org/*") == api.get(f"{path}@1/cdx?url=gone.org/0007") == b""
    assert api.get(f"{path}/cdx?url=a.org/*").count(b"\n") == 1498
    assert api.get(f"{path}/cdx?url=z.org/*&limit=-1") == as_lines(LEFT[-1:])
    for number, words in enumerate(["", "--parts=5", "--format=zipnum", "--shared --format=zipnum"]):
        nodes.run("export", name, folder := nodes.folder.parent / f"{name}-{number}", *words.split())
        text = b"".join(part.read_bytes() for part in sorted(folder.glob("*-0*")))
        assert (gzip.decompress(text) if "--format=zipnum" in words else text) == as_lines(LEFT)
    nodes.run("verify", name)
    nodes.run("rollback", name)
    assert read(nodes, name) == LEFT


@pytest.mark.parametrize("kind", ["local", "upload"])
def test_later_submits_leave_the_keys_out_and_still_reuse_files(nodes, name, kind):
    pattern = place(nodes, name, deal(KEYS, 4))
    source = ["--local", pattern] if kind == "local" else sorted(nodes.inputs.glob(f"{name}-*"))

    def night(keys, *words):
        done = nodes.run("submit", name, *source, "--mirror=before-commit", *words)
        report = report_of(nodes, job_of(done))
        check_answer(nodes, name, report, keys)
        assert report["keys"] + report["dropped"]["removed"] == len(KEYS) and report["keys"] == len(keys)
        return report["files_reused"]

    night(KEYS)
    first = take_down(nodes, name, "--prefix", PREFIX)
    assert night([key for key in KEYS if not key.startswith(PREFIX.encode())]) == 4
    second = take_down(nodes, name, "--keys", "-")
    assert night(LEFT) == night(LEFT) == 4
    night(LEFT, "--from-scratch")
    nodes.run("takedown", "lift", name, second)
    assert read(nodes, name) == LEFT
    night(sorted(LEFT + LISTED))
    nodes.run("merge", name, stdin=as_lines([PREFIX.encode() + b"/new", b"zzz"]))
    nodes.run("takedown", "lift", name, first)
    assert read(nodes, name) == sorted([*LEFT, *LISTED, PREFIX.encode() + b"/new", b"zzz"])


def test_it_waits_for_no_job_and_outlasts_its_table(nodes, name):
    submit(nodes, name, keys=KEYS)
    with nodes.start("submit", name, stdin=subprocess.PIPE) as stuck:
        stuck.stderr.readline()
        queued = nodes.run("submit", name, "--detach", stdin=as_lines(KEYS)).stdout.decode().strip()
        takedown = take_down(nodes, name)
        assert read(nodes, name) == LEFT
        stuck.communicate(b"key\n")
    nodes.run("job", "wait", queued)
    assert read(nodes, name) == LEFT
    nodes.run("takedown", "lift", name, takedown)
    assert read(nodes, name) == KEYS
    take_down(nodes, name)
    nodes.run("rm", name)
    assert submit(nodes, name, keys=KEYS)["keys"] == len(LEFT)


def test_a_lifted_one_keeps_only_its_first_prefixes(nodes, name):
    api, path = Api(nodes), f"/v1/tables/{name}/takedowns"
    submit(nodes, name, keys=[b"a"])
    prefixes = [f"{number:032}" for number in range(1000)]
    added = api.call("POST", path, {"prefixes": prefixes}, status=201)
    assert (added["prefixes"], added["forgotten_prefixes"]) == (prefixes, 0)
    lifted = api.call("POST", f"{path}/1/lift")
    assert (lifted["prefixes"], lifted["forgotten_prefixes"]) == (prefixes[:32], 968)
    assert b"(968 forgotten)" in nodes.run("takedown", "list", name).stdout


def test_the_list_keeps_lifted_ones_with_times_and_reasons(nodes, name):
    api, path = Api(nodes), f"/v1/tables/{name}/takedowns"
    submit(nodes, name, keys=[b"a", b"b", b"c"])
    first = take_down(nodes, name, "--prefix=a", "--reason=court order 7")
    second = api.call("POST", path, {"keys": ["b"], "prefixes": ["x"], "reason": "asked"}, status=201)
    assert read(nodes, name) == [b"c"]
    lifted = api.call("POST", f"{path}/{first}/lift")
    assert read(nodes, name) == [b"a", b"c"]
    assert api.call("POST", f"{path}/{first}/lift") == lifted
    assert api.get(path) == nodes.json("takedown", "list", name, "--json") == {"takedowns": [lifted, second]}
    assert lifted["added_unix_ms"] <= second["added_unix_ms"] <= lifted["lifted_unix_ms"]
    assert (lifted["state"], lifted["prefixes"]) == ("lifted", ["a"])
    assert (second["state"], second["keys"]) == ("active", 1)
    assert b"court order 7" in nodes.run("takedown", "list", name).stdout
    api.call("POST", f"{path}/9/lift", status=404)
    for body in [{}, {"prefixes": [""]}, {"keys": [1]}, {"prefix": "a"}, {"keys": ["a\nb"]}]:
        api.call("POST", path, body, status=400)


def read_only_token(cluster):
    return (cluster.folder / "secrets" / "read-only-token").read_text().strip()


def test_no_route_tells_the_read_only_token_what_was_taken_down(nodes, name, tmp_path):
    api = Api(nodes)
    api.token = read_only_token(nodes)
    submit(nodes, name, "--part-size=32K", keys=[b"org,a)/", *(b"org,sealed)/%d" % at for at in range(9000))])
    take_down(nodes, name, "--prefix=org,sealed)", "--reason=a sealed order")
    jobs = [job_of(nodes.run("merge", name, "/dev/null", "--remove-prefix=org,sealed)/1"))]
    for text in b"org,sealed)/2\r\n", b"org,sealed)/x\rorg,sealed)/2\r":
        (tmp_path / "list").write_bytes(text)
        done = nodes.run("merge", name, "/dev/null", "--remove", tmp_path / "list", check=False)
        assert b"CR line ends" in done.stderr
        jobs.append(job_of(done))
    for text in b"org,sealed)/2\n", b"org,sealed)/\0\n":
        (mistaken := nodes.inputs / f"{name}.keys").write_bytes(text)
        done = nodes.run("merge", name, "--shared-list", mistaken, "--patience=5s", check=False)
        assert bytes(mistaken) in done.stderr
        jobs.append(job_of(done))
    paths = ["/", *(path for path, operations in SPECIFICATION["paths"].items() if "get" in operations)]
    for target in {path.format(table=name, job=job, part=0) for path in paths for job in jobs}:
        query = "?url=sealed.org/*" * target.endswith("/cdx") + "?from=1" * target.endswith("/changes")
        response = api.open("GET", target + query)
        is_barred = target.endswith(("/takedowns", "/tokens", "/backups"))
        assert response.status == (403 if is_barred else 200), target
        assert b"sealed" not in bytes(response.headers) + response.read(), target
    assert api.open("HEAD", f"/v1/tables/{name}/takedowns").status == 403


def test_the_number_of_pages_does_not_betray_a_hidden_key(nodes, name):
    def ask(query):
        return Api(nodes).open("GET", f"/v1/tables/{name}/cdx?pageSize=1&url={query}").read()

    keys = [b"org,a)/%05d 20200101000000 http://x/ text/html 200 D - - 1 2 f" % at for at in range(30_000)]
    assert submit(nodes, name, "--mirror=before-commit", keys=keys)["ranges"] > 3
    take_down(nodes, name, "--prefix=org,a)/0", "--keys=-", listed=keys[-1:])
    for hidden in "a.org/0*", "a.org/007*", "a.org/29999":
        assert ask(f"{hidden}&showNumPages=true") == ask("a.org/absent&showNumPages=true")
    assert json.loads(ask("a.org/*&showNumPages=true"))["pages"] == 10
    assert b"".join(ask(f"a.org/*&page={page}") for page in range(10)) == as_lines(keys[10_000:-1])


def test_the_nodes_own_protocol_refuses_the_read_only_token(nodes, name, tmp_path):
    submit(nodes, name, keys=KEYS)
    take_down(nodes, name)
    shutil.copytree(nodes.folder / "secrets", tmp_path / "secrets")
    words = "takedown", "list", name, "--cluster", shutil.copy(nodes.file, tmp_path)
    assert PREFIX.encode() in nodes.run(*words).stdout
    (tmp_path / "secrets" / "token").write_text(read_only_token(nodes))
    done = nodes.run(*words, check=False)
    assert (done.returncode, done.stdout) == (1, b"") and b"secret differs" in done.stderr


def test_what_would_not_do_as_meant_is_refused(nodes, name):
    submit(nodes, name, keys=[b"a", b"b", b"b\r"])
    many = as_lines(b"%0100d" % number for number in range(9000))
    take_down(nodes, name, "--keys=-", listed=[b"b\r", *many.split()])
    for table, text, code, cause in [
        (name, b"a\r\n", 1, b"CRLF"),
        (name, b"\xef\xbb\xbfa\n", 1, b"byte order mark"),
        (name, b"", 2, b"needs a prefix or a key"),
        (name, many, 1, b"may list 2.00 MiB"),
        ("no-such-table", b"a\n", 1, b"there is no table"),
    ]:
        done = nodes.run("takedown", "add", table, "--keys=-", stdin=text, check=False)
        assert done.returncode == code and cause in done.stderr, done.stderr
    assert read(nodes, name) == [b"a", b"b"]
    assert len(nodes.json("takedown", "list", name, "--json")["takedowns"]) == 1
    assert b"1 of 2 listed keys" in nodes.run("takedown", "add", name, "--keys=-", stdin=b"a \nb\n").stderr


def test_adding_a_list_says_how_many_of_its_first_keys_matched_nothing(nodes, tmp_path):
    submit(nodes, "sampled", keys=KEYS)
    (tmp_path / "list").write_bytes(as_lines([b"absent", *KEYS[:19]]))
    said = nodes.run("takedown", "add", "sampled", "--keys", tmp_path / "list").stderr
    assert b"1 of 20 listed keys that were looked up matched nothing" in said
