"""What AWS, Cloudflare R2 and Backblaze B2 ask for, and MinIO does not."""

import threading

import pytest
from cluster_fixture import Cluster, run
from s3_fixture import node_environment
from s3_stand_in import StandIn
from sorted_keys import read, submit

ROOTS = ["--input-root", "s3a://crawl", "--input-root", "s3://eu", "--input-root", "s3://asia"]
ROOTS += ["--output-root", "s3://crawl/out"]


def renew(cluster, server, token):
    server.token = token
    lines = ["[night]", "aws_access_key_id = a", "aws_secret_access_key = b", f"aws_session_token = {token}"]
    (cluster.inputs.parent / "credentials").write_text("\r\n".join(lines))


@pytest.fixture(scope="module")
def setting(tmp_path_factory):
    folder = tmp_path_factory.mktemp("services")
    with StandIn() as server:
        env = node_environment(server.endpoint, AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="")
        env |= {"AWS_SHARED_CREDENTIALS_FILE": str(folder / "credentials"), "AWS_PROFILE": "night"}
        with Cluster(folder, env=env, options=ROOTS) as cluster:
            yield cluster, server


@pytest.fixture
def s3(setting):
    cluster, server = setting
    server.meddle = lambda request: None
    renew(cluster, server, "first")
    return setting


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("s3://crawl/in//x", "in//x"),
        ("s3a://crawl/in/*", "in/x"),
        ("s3a://crawl/in//*", "in//x"),
        ("s3://crawl/in/*/x", "in//x in/a/x"),
        ("s3://crawl/in/**", "in//x in/a//x in/a/x in/x"),
        ("s3://crawl//in/*", "/in/x"),
    ],
)
def test_keys_with_empty_steps(s3, pattern, expected):
    cluster, server = s3
    for key in ["in/x", "in//x", "in/a/x", "in/a//x", "/in/x"]:
        server.objects[f"crawl/{key}"] = key.encode()
    submit(cluster, "steps", "--shared", pattern)
    assert read(cluster, "steps") == expected.encode().split()


def test_one_job_reads_buckets_of_three_regions(s3):
    cluster, server = s3
    server.regions = {"eu": "eu-central-1", "asia": "ap-south-1"}
    server.objects |= {"eu/x": b"eu\n", "asia/x": b"asia\n", "crawl/x//y": b"us\n"}
    (cluster.inputs / "list").write_text("s3a://crawl/x//y\ns3://eu/x\n")
    submit(cluster, "regions", "--shared-list", cluster.inputs / "list", "--shared", "s3://asia/*")
    assert read(cluster, "regions") == [b"asia", b"eu", b"us"]


def test_a_token_that_expires_in_mid_job_is_read_again(s3):
    cluster, server = s3
    server.objects["crawl/renewed"] = b"key\n"

    def expire_and_renew_late(request):
        if "Range" in request.headers and server.token == "first":
            server.token = "second"
            threading.Timer(1.5, renew, (cluster, server, "second")).start()

    server.meddle = expire_and_renew_late
    submit(cluster, "renewed", "--shared", "s3://crawl/renewed")
    assert (read(cluster, "renewed"), server.token) == ([b"key"], "second")
    (cluster.inputs.parent / "credentials").unlink()
    done = cluster.run("submit", "renewed", "--shared", "s3://crawl/renewed", check=False)
    assert done.returncode == 1 and b"AWS_SHARED_CREDENTIALS_FILE" in done.stderr


def test_a_refused_head_names_its_cause(s3, make_cluster):
    env = node_environment(s3[1].endpoint, AWS_SESSION_TOKEN="old")
    cluster = make_cluster(nodes=3, env=env, options=ROOTS)
    done = cluster.run("submit", "expired", "--shared", "s3://crawl/x", check=False)
    assert done.returncode == 1
    assert b"ExpiredToken" in done.stderr and b"AWS_SHARED_CREDENTIALS_FILE" in done.stderr


def test_an_export_has_equal_parts_and_needs_no_conditional_put(s3):
    cluster, server = s3
    cluster.run("submit", "large", stdin=run("gen", "cdx", "--bytes", "28M").stdout)
    cluster.run("export", "large", "s3a://crawl/out/large", "--parts", 1)
    same = server.objects["crawl/out/large/part-00000.txt"] == cluster.run("cat", "large").stdout
    assert same and "crawl/out/large/_SUCCESS" in server.objects


def test_an_export_aborts_more_old_uploads_than_one_page_lists(s3):
    cluster, server = s3
    server.uploads = {(f"crawl/out/paged/part-{n // 700}", f"{n:04}"): {} for n in range(2100)}
    submit(cluster, "paged", keys=[b"a"])
    cluster.run("export", "paged", "s3://crawl/out/paged")
    assert len(server.uploads) == 0


def test_a_directory_bucket_is_refused_by_name(s3, make_cluster):
    root = "s3://fast--use1-az4--x-s3"
    env = node_environment(s3[1].endpoint, AWS_SESSION_TOKEN="first")
    cluster = make_cluster(nodes=3, env=env, options=["--input-root", root, "--output-root", root])
    submit(cluster, "t", keys=[b"a"])
    for words in (["submit", "t", "--shared", f"{root}/*"], ["export", "t", f"{root}/out"]):
        done = cluster.run(*words, check=False)
        assert done.returncode == 1 and f"{root} is a directory bucket" in done.stderr.decode()


def test_claims_of_two_dead_exports_refuse_no_later_one(s3):
    cluster, server = s3
    has_claimed = threading.Event()

    def refuse_all_after_a_claim(request):
        if has_claimed.is_set():
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        if request.command == "PUT" and "/claims/" in request.path:
            has_claimed.set()
        return None

    server.meddle = refuse_all_after_a_claim
    for table in ("dead1", "dead2", "later"):
        submit(cluster, table, keys=[table.encode()])
    for table in ("dead1", "dead2"):
        has_claimed.clear()
        assert cluster.run("export", table, "s3://crawl/out/claimed", check=False).returncode == 1
    assert sum("/claims/" in name for name in server.objects) == 2
    server.meddle = lambda request: None
    cluster.run("export", "later", "s3://crawl/out/claimed")
    assert server.objects["crawl/out/claimed/part-00000.txt"] == b"later\n"


def test_an_export_that_died_with_a_chosen_claim_is_not_mixed_with_a_later_version(s3):
    cluster, server = s3
    target = "crawl/out/chosen/"

    def refuse_the_id(request):
        if request.command == "PUT" and "chosen/.prefixsort-export" in request.path:
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        return None

    server.meddle = refuse_the_id
    submit(cluster, "changing", keys=[b"first"])
    assert cluster.run("export", "changing", f"s3://{target}", check=False).returncode == 1
    assert any(data for name, data in server.objects.items() if ".chosen." in name and "/claims/" in name)
    server.meddle = lambda request: None
    submit(cluster, "changing", keys=[b"second"])
    later = cluster.run("export", "changing", f"s3://{target}", check=False)
    assert later.returncode == 1 and b"remove it, or export to another" in later.stderr
    assert [name for name in server.objects if name.startswith(target)] == [target + ".prefixsort-export"]
    cluster.run("export", "changing@1", f"s3://{target}")
    assert server.objects[target + "part-00000.txt"] == b"first\n" and target + "_SUCCESS" in server.objects


def test_of_two_exports_that_claim_a_target_at_once_exactly_one_appears(s3):
    cluster, server = s3
    both, waiting = threading.Barrier(2, timeout=30), [1, 2]

    def hold_the_first_claims(request):
        if request.command == "PUT" and "/claims/" in request.path and waiting and waiting.pop():
            both.wait()

    server.meddle = hold_the_first_claims
    for table in "ab":
        submit(cluster, table, keys=[table.encode()])
    exports = {table: cluster.start("export", table, "s3://crawl/out/contested") for table in "ab"}
    winners = [table for table, export in exports.items() if export.communicate() and export.returncode == 0]
    assert len(winners) == 1 and not waiting
    assert server.objects["crawl/out/contested/part-00000.txt"] == f"{winners[0]}\n".encode()
