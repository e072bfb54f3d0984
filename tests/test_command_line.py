"""What all commands share."""

import re
import subprocess

import pytest
from cluster_fixture import BINARY, run


def options_with_values(*command):
    """Yields the command's words, the option's name and its type, for all that --help shows."""
    text = run(*command, "--help").stdout.decode()
    options, _, commands = text.partition("\nSubcommands:\n")
    for name, kind in re.findall(r"^  (?:-\w,)?(--[\w-]+)\S* ([A-Z]+\b|added)", options, re.MULTILINE):
        yield command, name, kind
    for name in re.findall(r"^  ([\w-]+)", commands.partition("\n\n")[0], re.MULTILINE):
        yield from options_with_values(*command, name)


@pytest.fixture(scope="module")
def options():
    found = list(options_with_values())
    assert len(found) > 90 and (("takedown", "add"), "--reason", "TEXT") in found
    return found


def test_no_option_takes_the_next_for_its_value(options):
    for command, name, kind in options:
        for empty in [name + "="], [name, ""]:
            done = run(*command, *empty, "--help", check=False)
            if kind in ("KEY", "P", "TEXT"):
                assert b"Usage:" in done.stdout, (command, name)
            else:
                assert done.returncode == 2 and f"{name} is empty".encode() in done.stderr, (command, name)
        done = run(*command, name, "--help", check=False)
        assert done.returncode == 2 and f"{name} has no value".encode() in done.stderr, (command, name)


def test_a_flag_with_an_empty_value_is_not_set():
    done = run("submit", "t", "--allow-empty=", check=False)
    assert done.returncode == 2 and b"--allow-empty takes no value" in done.stderr


def test_values_and_files_that_look_like_options_are_kept(tmp_path):
    (tmp_path / "--output=").write_bytes(b"b\na\nb\n")
    run("sort", "--output=-u", "--", "--output=", cwd=tmp_path)
    assert (tmp_path / "-u").read_bytes() == b"a\nb\nb\n"
    run("sort", "-uo", "--other=", "./-u", cwd=tmp_path)
    assert (tmp_path / "--other=").read_bytes() == b"a\nb\n"


def test_all_numbers_are_decimal(options):
    numbers = [(*command, name) for command, name, kind in options if kind in ("N", "K", "INT", "UINT")]
    assert len(numbers) > 12
    for words in [*numbers, ("rollback", "t"), ("takedown", "lift", "t")]:
        table = ["t"] if words[0] in ("submit", "merge") else []
        done = run(*words, "0x10", *(table or ["--help"]), check=False)
        assert done.returncode == 2 and b"'0x10' is not a number" in done.stderr, words
    padded, plain = (run("gen", "--bytes", "1K", "--seed", seed).stdout for seed in ("010", "10"))
    assert padded == plain


@pytest.mark.parametrize("operands", ["", "-", "/dev/stdin", "out -", "-m -"])
def test_a_closed_standard_input_is_no_empty_one(tmp_path, operands):
    (tmp_path / "out").write_bytes(b"kept\n")
    done = subprocess.run(["sh", "-c", f'"$0" sort {operands} -o out <&-', BINARY], cwd=tmp_path, check=False)
    assert done.returncode == 2 and (tmp_path / "out").read_bytes() == b"kept\n"


def test_no_file_takes_the_place_of_a_closed_standard_output(shared_cluster):
    shared_cluster.run("submit", "closed-output", stdin=b"key\n")
    command = ["sh", "-c", '"$0" cat closed-output >&-', str(BINARY)]
    done = subprocess.run(command, env=shared_cluster.env, capture_output=True, check=False)
    assert done.returncode == 1 and b"Bad file descriptor" in done.stderr


def test_an_operand_that_the_option_parser_would_drop_is_refused(tmp_path):
    (tmp_path / "++").write_bytes(b"a\n")
    done = run("sort", "/dev/null", "++", cwd=tmp_path, check=False)
    assert done.returncode == 2 and b"./++" in done.stderr
    assert run("sort", "--", "++", cwd=tmp_path).stdout == b"a\n"
