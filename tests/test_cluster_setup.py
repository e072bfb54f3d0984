"""The cluster file and its secrets, and what the commands say to wrong ones. No node is started."""

import json
import stat

import pytest
from cluster_fixture import run

HOSTS = "127.0.0.1,127.0.0.2,127.0.0.3"


def refusal(code, *words, **options):
    done = run(*words, check=False, **options)
    assert done.returncode == code, done.stderr
    return done.stderr.decode()


@pytest.fixture
def file(tmp_path):
    run("cluster", "init", "--dir", tmp_path / "c", "--hosts", HOSTS, "--data-dir", tmp_path / "data")
    return tmp_path / "c" / "cluster.json"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--nodes", 2], "at least three machines"),
        (["--nodes", 6, "--machines", 2], "at least three machines"),
        (["--nodes", 3, "--machines", 4], "--machines"),
        (["--nodes", 6, "--machines", 3, "--racks", 4], "--racks"),
        (["--nodes", -1], "--nodes"),
        (["--nodes", 3, "--memory", "63M"], "--memory"),
        (["--nodes", 3, "--memory", "lots"], "--memory"),
        (["--nodes", 3, "--threads", 0], "--threads"),
        (["--nodes", 3, "--input-root", "no-such-folder"], "no-such-folder"),
        ([], "--nodes"),
    ],
)
def test_up_refuses_wrong_options_and_leaves_nothing(tmp_path, options, message):
    assert message in refusal(2, "cluster", "up", "--dir", tmp_path / "c", *options)
    assert not (tmp_path / "c").exists()


def test_up_says_how_to_get_etcd(tmp_path):
    words = ["cluster", "up", "--dir", tmp_path / "c", "--nodes", 3]
    assert "etcd-server" in refusal(1, *words, env={"PATH": str(tmp_path)})


@pytest.mark.parametrize(
    ("hosts", "message"),
    [
        ("a,b", "three machines"),
        ("a,b,a", "three machines"),
        ("a.example.org,A.example.org.,b.example.org", "three machines"),
        ("2001:db8::1,[2001:0DB8:0::1],b", "three machines"),
        ("10.0.0.1,::ffff:10.0.0.1,b", "three machines"),
        ("localhost,127.0.0.1,127.0.0.2", "three machines"),
        ("a,a.example.org,b", "may be one host"),
        ("10.0.0.8,10.0.0.010,b", "leading zeros"),
        ("a,b,c:80", "'c:80'"),
        ("a,b,$(c)", "'$(c)'"),
    ],
)
def test_init_refuses_wrong_hosts(tmp_path, hosts, message):
    assert message in refusal(2, "cluster", "init", "--dir", tmp_path / "c", "--hosts", hosts)
    assert not (tmp_path / "c").exists()


def test_init_reads_a_file_of_hosts_and_add_appends_one(tmp_path):
    (tmp_path / "hosts").write_text("a.example\nb.example\na.example\n::1\n")
    run("cluster", "init", "--dir", tmp_path, "--hosts", tmp_path / "hosts", "--port", 9000)
    run("cluster", "add", "c.example", "--cluster", tmp_path / "cluster.json")
    written = json.loads((tmp_path / "cluster.json").read_text())
    assert [(node["name"], node["machine"], node["address"]) for node in written["nodes"]] == [
        ("n0", "m0", "a.example:9000"),
        ("n1", "m1", "b.example:9000"),
        ("n2", "m0", "a.example:9002"),
        ("n3", "m2", "[::1]:9000"),
        ("n4", "m3", "c.example:9000"),
    ]
    assert written["keepers"] == ["n0", "n1", "n3", "n4"]
    assert written["tls"]


@pytest.mark.parametrize(
    "text",
    [b"# rack 1\na # old\n\nb\nc", b"#\r\nA\r\n b\r\nC\r\n", b"#\ra\rb\rc\r", b"a, b\tc\n"]
    + ["a\r\nb\rc\n".encode("utf-8-sig")],
)
def test_init_reads_a_file_of_hosts_as_people_write_it(tmp_path, text):
    (tmp_path / "hosts").write_bytes(text)
    run("cluster", "init", "--dir", tmp_path, "--hosts", tmp_path / "hosts")
    nodes = json.loads((tmp_path / "cluster.json").read_text())["nodes"]
    assert [node["address"] for node in nodes] == ["a:7400", "b:7400", "c:7400"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (b"a\n10.0.0.2 b\nc\n", "line 2: '10.0.0.2' and 'b' may be one host"),
        (b"a\nA\nb\n", "three machines"),
        ("a\nb\nc\n".encode("utf-16"), "UTF-16"),
        (b"a rack=1\nb\nc rack=2\n", "only one of a and b has a rack"),
        (b"a\nb rack=1\nc\n", "only one of a and b has a rack"),
        (b"a rack=1\na rack=2\nb rack=2\nc rack=3\n", "a is in rack 1 and in rack 2"),
        (b"a\nrack=1\nb\nc\n", "line 2: 'rack=1' is out of place"),
        (b"a zone=1\nb\nc\n", "line 1: 'zone=1' is out of place"),
        (b"a rack=../1\nb rack=2\nc rack=3\n", "not a name"),
        (b"# none yet\n", "names no hosts"),
        (None, "there is no file"),
    ],
)
def test_init_says_what_is_wrong_with_a_file_of_hosts(tmp_path, text, message):
    if text is not None:
        (tmp_path / "hosts").write_bytes(text)
    assert message in refusal(2, "cluster", "init", "--dir", tmp_path / "c", "--hosts", tmp_path / "hosts")


def catalog_hosts(tmp_path, racks):
    """Which lines of a hosts file get the keepers and the etcd members, and what `init` says."""
    lines = [f"h{host}" + (f" rack={rack}" if rack else "") for host, rack in enumerate(racks)]
    (tmp_path / "hosts").write_text("\n".join(lines))
    said = run("cluster", "init", "--dir", tmp_path / "c", "--hosts", tmp_path / "hosts").stderr.decode()
    written = json.loads((tmp_path / "c" / "cluster.json").read_text())
    assert [node["rack"] for node in written["nodes"]] == list(racks)
    keepers = [int(name[1:]) for name in written["keepers"]]
    return keepers, [int(member["machine"][1:]) for member in written["etcd"]], said


@pytest.mark.parametrize("racks", ["ABCD", "AABBC", "AAABBC", "AABBCC", "AAAAAAABCD", sorted("ABCDEFG" * 9)])
def test_no_rack_holds_half_of_the_keepers_or_of_etcd(tmp_path, racks):
    keepers, members, said = catalog_hosts(tmp_path, racks)
    assert len(keepers) >= 4
    for hosts in (keepers, members):
        assert all(2 * [racks[host] for host in hosts].count(rack) < len(hosts) for rack in racks)
    assert "stops without it" not in said


@pytest.mark.parametrize("racks", ["AAABBB", "AABC"])
def test_init_says_when_there_are_too_few_racks(tmp_path, racks):
    assert "Rack A has half of the keepers" in catalog_hosts(tmp_path, racks)[2]


def test_without_racks_the_catalogue_is_spread_over_the_list(tmp_path):
    assert catalog_hosts(tmp_path, [""] * 240)[:2] == ([0, 40, 80, 120, 160, 200], [0, 80, 160])


def test_the_authoritys_key_is_not_in_the_folder_that_hosts_get(file, tmp_path):
    key = tmp_path / "c.ca-key.pem"
    assert stat.S_IMODE(key.stat().st_mode) == 0o600
    assert [path.name for path in file.parent.rglob("*.pem") if "PRIVATE" in path.read_text()] == ["key.pem"]
    key.rename(tmp_path / "elsewhere")
    add = ["cluster", "add", "127.0.0.4", "--cluster", file]
    assert "--authority-key" in refusal(1, *add)
    assert "not this cluster's key" in refusal(1, *add, "--authority-key", file.parent / "secrets/key.pem")
    assert "127.0.0.4" not in file.read_text()
    run(*add, "--authority-key", tmp_path / "elsewhere")
    assert "127.0.0.4" in file.read_text()


@pytest.mark.parametrize("hosts, tls", [("a,b,c", True), ("127.0.0.1,127.0.0.2,127.0.0.3", False)])
def test_init_writes_whether_tls_is_on(tmp_path, hosts, tls):
    run("cluster", "init", "--dir", tmp_path, "--hosts", hosts)
    assert json.loads((tmp_path / "cluster.json").read_text())["tls"] is tls


@pytest.mark.parametrize("options, threads", [([], None), (["--threads", 3], 3)])
def test_the_file_has_threads_only_if_init_was_given_them(tmp_path, options, threads):
    run("cluster", "init", "--dir", tmp_path, "--hosts", HOSTS, *options)
    run("cluster", "add", "--cluster", tmp_path / "cluster.json", "127.0.0.4")
    assert json.loads((tmp_path / "cluster.json").read_text()).get("threads") == threads


def test_a_file_of_release_0_3_0_opens_and_four_machines_gain_a_keeper(tmp_path):
    run("cluster", "init", "--dir", tmp_path / "c", "--hosts", HOSTS + ",127.0.0.4")
    file = tmp_path / "c" / "cluster.json"
    old = json.loads(file.read_text()) | {"keepers": ["n0", "n1", "n2"]}
    for entry in [old, *old["nodes"], *old["etcd"]]:
        for newer in ("revision", "rack", "since_revision"):
            entry.pop(newer, None)
    file.write_text(json.dumps(old))
    (tmp_path / "c.ca-key.pem").rename(file.parent / "secrets" / "ca-key.pem")
    nodes = json.loads(run("cluster", "status", "--json", "--cluster", file).stdout)["nodes"]
    assert [(node["keeper"], node["rack"]) for node in nodes] == [(True, None)] * 4
    run("cluster", "add", "127.0.0.5", "--cluster", file)


def test_a_record_with_the_token_is_refused_if_others_can_read_it(file):
    run("cluster", "add", "127.0.0.4", "--cluster", file)
    (file.parent / "secrets" / "installed").chmod(0o644)
    assert "installed: run chmod" in refusal(1, "cluster", "status", "--cluster", file)


def test_secrets_are_private_and_never_replaced(file):
    secrets = file.parent / "secrets"
    assert {stat.S_IMODE(path.stat().st_mode) & 0o077 for path in [secrets, *secrets.iterdir()]} == {0}
    token = (secrets / "token").read_text()
    assert "exists already" in refusal(1, "cluster", "init", "--dir", file.parent, "--hosts", HOSTS)
    assert (secrets / "token").read_text() == token
    (secrets / "token").chmod(0o644)
    assert "chmod" in refusal(1, "cluster", "status", "--cluster", file)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"version": 1', '"version": 2', "version 2"),
        ('"m2"', '"m1"', "at least three machines"),
        ('"n2"', '"../n2"', "not a name"),
        ("127.0.0.2:7400", "127.0.0.1:7400", "used twice"),
        (":7400", ":74000", "74000"),
        ('"memory_bytes": ', '"memory_bytes": -', "memory_bytes"),
        ('"nodes"', '"knots"', "nodes"),
        ("}", "", "parse error"),
        ('"version": 1', '"version": "1"', '"version" must be a whole number, not "1"'),
        ('"tls": false', '"tls": "yes"', '"tls" must be true or false'),
        ('"name": "n1"', '"name": 1', '"nodes[1].name" must be text'),
        ('"beacon_address"', '"beacon"', '"etcd[0].beacon_address" is missing'),
    ],
)
def test_a_wrong_cluster_file_is_named(file, old, new, message):
    file.write_text(file.read_text().replace(old, new))
    error = refusal(1, "cluster", "status", "--cluster", file)
    assert str(file) in error
    assert message in error


def test_commands_ask_for_a_cluster_and_keep_to_their_kind(file):
    assert "PREFIXSORT_CLUSTER" in refusal(2, "cluster", "status")
    assert "real hosts" in refusal(2, "cluster", "down", "--cluster", file)
    assert "real hosts" in refusal(2, "cluster", "up", "--dir", file.parent, "--nodes", 3)
    assert "'n9'" in refusal(2, "cluster", "drain", "n9", "--cluster", file)
    assert "three machines" in refusal(1, "cluster", "drain", "n0", "--cluster", file)
    assert '"drained": true' not in file.read_text()
