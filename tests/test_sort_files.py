"""What `sort` does with files that are open already, and with the permissions of those that are replaced."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from cluster_fixture import BINARY, run

NOBODY = 65534


def shell(script, folder):
    done = subprocess.run(["sh", "-ec", script, BINARY], cwd=folder, stdout=subprocess.PIPE, check=True)
    return done.stdout


@pytest.mark.parametrize("words", ["", "-m", "-m /dev/null"])
def test_an_open_file_is_sorted_in_place(tmp_path, words):
    lines = b"".join(b"%08d\n" % number for number in range(500_000))
    (tmp_path / "file").write_bytes(lines)
    shell(f'"$0" sort {words} /dev/fd/3 -o /dev/fd/3 3<>file', tmp_path)
    assert (tmp_path / "file").read_bytes() == lines


@pytest.mark.parametrize("words", ["a b 1<>b", "a - <b 1<>b", "b a >>b"])
def test_a_merge_may_print_over_an_input(tmp_path, words):
    lines = [b"%08d\n" % number for number in range(1_500_000)]
    (tmp_path / "a").write_bytes(b"".join(lines[::2]))
    (tmp_path / "b").write_bytes(old := b"".join(lines[1::2]))
    shell(f'"$0" sort -m {words}', tmp_path)
    assert (tmp_path / "b").read_bytes() == (old if ">>" in words else b"") + b"".join(lines)


def test_an_open_file_is_emptied_only_by_a_sort_that_gets_to_its_output(tmp_path):
    (tmp_path / "file").write_bytes(b"old\n")
    (tmp_path / "bad.gz").write_bytes(b"\x1f\x8b\x08 damaged")
    assert shell('"$0" sort bad.gz -o /dev/fd/3 3<>file || cat file', tmp_path) == b"old\n"
    assert shell('"$0" sort /dev/null -o /dev/fd/3 3<>file; cat file', tmp_path) == b""


@pytest.mark.parametrize("head", ["", "head"])
@pytest.mark.parametrize(("opening", "kept"), [(">", ""), (">>", "old\n")])
@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/3 3>&1"])
def test_a_stream_keeps_what_others_write_to_it(tmp_path, name, opening, kept, head):
    (tmp_path / "log").write_text("old\n")
    shell(f'(printf "{head}"; echo key | "$0" sort -o {name}; echo foot) {opening}log', tmp_path)
    assert (tmp_path / "log").read_text() == f"{kept}{head}key\nfoot\n"


@pytest.mark.parametrize("mode", ["w", "a", "a+"])
def test_the_log_of_another_process_is_refused(tmp_path, mode):
    with open(tmp_path / "log", mode) as log:
        print("old", file=log, flush=True)
        done = run("sort", "-o", f"/proc/{os.getpid()}/fd/{log.fileno()}", stdin=b"key\n", check=False)
    assert (done.returncode, (tmp_path / "log").read_text()) == (2, "old\n")
    assert b"another process" in done.stderr


def test_an_empty_log_of_another_process_keeps_what_it_gains_during_the_sort(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with open(tmp_path / "log", "a") as log:
        sort = subprocess.Popen([BINARY, "sort", "-u", pipe, "-o", f"/proc/{os.getpid()}/fd/{log.fileno()}"])
        with open(pipe, "w") as keys:
            keys.write("key\n" * 1_000_000)  # more than a pipe holds, so the sort has begun
            print("head", file=log, flush=True)
        assert sort.wait() == 0
    assert (tmp_path / "log").read_text() == "head\nkey\n"


def test_an_open_file_of_another_process_is_sorted_in_place(tmp_path):
    (tmp_path / "file").write_text("b\na\n")
    assert shell('exec 3<>file; "$0" sort file -o /proc/$$/fd/3; cat file', tmp_path) == b"a\nb\n"


def test_an_open_file_that_is_partly_read_is_replaced_whole(tmp_path):
    (tmp_path / "file").write_text("head\nthe old keys\n")
    script = '{ read head <&3; echo key | "$0" sort -o /dev/fd/3; } 3<>file; cat file'
    assert shell(script, tmp_path) == b"key\n"


def test_an_input_is_replaced_even_if_it_is_open_for_appending(tmp_path):
    (tmp_path / "file").write_text("b\na\n")
    assert shell('"$0" sort file -o /dev/fd/3 3>>file; cat file', tmp_path) == b"a\nb\n"


def test_standard_input_is_used_up(tmp_path):
    (tmp_path / "file").write_bytes(b"header\nb\na\n")
    assert shell('{ read header; "$0" sort; cat; } < file', tmp_path) == b"a\nb\n"


@pytest.mark.parametrize("flag", ["-h", "-ch", "-hu"])
def test_the_human_ordering_is_refused(flag):
    done = run("sort", flag, stdin=b"2K\n1G\n", check=False)
    assert (done.returncode, done.stdout) == (2, b"")


def test_a_replaced_file_inherits_no_acl_from_its_folder(tmp_path):
    shell(f"echo a > file; chmod 660 file; setfacl -dm u:{NOBODY}:rw .", tmp_path)
    before = shell("getfacl file", tmp_path)
    assert shell('"$0" sort file -o file; getfacl file', tmp_path) == before


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to run as another user")
def test_a_group_that_cannot_be_kept_passes_its_rights_to_no_other():
    with tempfile.TemporaryDirectory() as name:
        (file := Path(name) / "file").write_bytes(b"a\n")
        file.chmod(0o664)
        for path in Path(name), file:
            os.chown(path, NOBODY, 0)
        command = [shutil.copy(BINARY, name), "sort", str(file), "-o", str(file)]
        subprocess.run(command, user=NOBODY, group=NOBODY, extra_groups=[], check=True)
        assert (file.stat().st_gid, file.stat().st_mode & 0o777) == (NOBODY, 0o644)


def test_an_export_keeps_the_acls_of_the_empty_folder(shared_cluster, tmp_path):
    shared_cluster.run("submit", tmp_path.name, stdin=b"key\n")
    shell(f"mkdir -m 700 out; setfacl -m u:{NOBODY}:rx,d:u:{NOBODY}:r out", tmp_path)
    before = shell("getfacl out", tmp_path)
    shared_cluster.run("export", tmp_path.name, tmp_path / "out")
    assert shell("getfacl out", tmp_path) == before


def test_a_failed_write_leaves_an_open_file_as_it_was(tmp_path):
    lines = b"".join(b"%d\n" % (number * 7919 % 200_000) for number in range(200_000))
    (tmp_path / "file").write_bytes(lines)
    shell('trap "" XFSZ; ulimit -f 500; ! "$0" sort file -o /dev/fd/3 3<>file', tmp_path)
    assert (tmp_path / "file").read_bytes() == lines


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to run as another user")
def test_a_writer_whom_an_acl_lets_in_locks_nobody_out():
    with tempfile.TemporaryDirectory() as name:
        shell(f"echo a > file; chmod 640 file; chown 7:8 file; setfacl -m u:{NOBODY}:rwx . file", name)
        command = [shutil.copy(BINARY, name), "sort", "file", "-o", "file"]
        subprocess.run(command, cwd=name, user=NOBODY, group=NOBODY, extra_groups=[], check=True)
        entries = set(shell("getfacl -n file", name).split())
        assert entries >= {b"user:7:rw-", b"group:8:r--", b"group::---", b"other::---"}


def peak_mib(script, folder):
    # A child of this large process would inherit its peak, so a small one starts the script.
    measure = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [sys.executable, "-c", measure, "bash", "-ec", script, BINARY]
    return int(subprocess.check_output(command, cwd=folder)) / 1024


@pytest.mark.parametrize(
    "words",
    [
        "?.zst",
        "<(cat 0.zst) <(cat 1.zst) <(cat 2.zst) <(cat 3.zst)",
        "-m ?.zst",
        "-m <(cat 0.zst) <(cat 1.zst) <(cat 2.zst) <(cat 3.zst)",
        "-m --batch-size 3 ?.zst",
    ],
)
def test_only_one_zstd_window_comes_on_top_of_the_memory(tmp_path, words):
    lines = [b"%08d%s\n" % (number, b"x" * 200) for number in range(200_000)]
    # The large window shows only in each file's second frame.
    frames = [
        subprocess.check_output(["zstd", "-1", f"--zstd=wlog={window}"], input=b"".join(part))
        for window, part in ((17, lines[:20_000]), (25, lines[20_000:]))
    ]
    for number in range(4):
        (tmp_path / f"{number}.zst").write_bytes(b"".join(frames))
    assert peak_mib(f'"$0" sort -S 48M --parallel 4 -T . {words} -o out', tmp_path) <= 48 + 32
    assert (tmp_path / "out").read_bytes() == b"".join(4 * line for line in lines)
