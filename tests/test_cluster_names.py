"""Host names, in namespaces whose /etc/hosts the test writes. Needs root or user namespaces."""

import json
import subprocess

from cluster_fixture import BINARY


def in_namespaces(folder, script):
    """Runs the script with a network and mounts of its own. All that it starts ends with it."""
    command = ["unshare", "-rmnpf", "--mount-proc", "--kill-child", "bash", "-ec", script, BINARY]
    done = subprocess.run(command, cwd=folder, capture_output=True, timeout=120, check=False)
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout


def test_names_that_resolve_to_one_host_are_one_machine(tmp_path):
    names = "127.0.1.1 here\n10.9.0.2 b b.example.org www\n10.9.0.3 c\n10.9.0.4 c.example.org\n"
    (tmp_path / "names").write_text(names)
    in_namespaces(
        tmp_path,
        """mount --bind names /etc/hosts; ip link set lo up; ip address add 10.9.0.1 dev lo
        $0 cluster init --dir . --hosts here,b,b.example.org,10.9.0.2,c,c.example.org,10.9.0.1
        $0 cluster add WWW. --cluster cluster.json""",
    )
    nodes = json.loads((tmp_path / "cluster.json").read_text())["nodes"]
    assert [node["machine"] for node in nodes] == ["m0", "m1", "m1", "m1", "m2", "m3", "m0", "m1"]


def test_a_cluster_forms_where_each_host_takes_its_own_name_for_loopback(tmp_path):
    lines = [f"10.9.0.{host + 1} h{host}\n" for host in range(3)]
    (tmp_path / "names").write_text("".join(lines))
    for host, own in enumerate(["127.0.1.1", "127.0.0.1", "::1"]):
        others = lines[:host] + lines[host + 1 :]
        (tmp_path / f"names{host}").write_text(f"{own} h{host}\n" + "".join(others))
    output = in_namespaces(
        tmp_path,
        """mount --bind names /etc/hosts; mount -t tmpfs none /run
        ip link add hub type bridge; ip address add 10.9.0.9/24 dev hub; ip link set hub up
        $0 cluster init --dir . --hosts h0,h1,h2 --data-dir data --memory 64M --threads 1
        export PREFIXSORT_CLUSTER=cluster.json
        for i in 0 1 2; do
          ip netns add h$i; ip link add v$i master hub up type veth peer name eth0 netns h$i
          ip -n h$i address add 10.9.0.$((i + 1))/24 dev eth0
          ip -n h$i link set eth0 up; ip -n h$i link set lo up
          ip netns exec h$i sh -c "mount --bind names$i /etc/hosts; exec $0 node --name n$i" >&2 &
        done
        printf 'b\\na\\n' | $0 submit t - >&2
        $0 cat t""",
    )
    assert output == b"a\nb\n"
