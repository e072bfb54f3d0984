"""What all commands share."""

from cluster_fixture import run


def test_an_operand_that_the_option_parser_would_drop_is_refused(tmp_path):
    (tmp_path / "++").write_bytes(b"a\n")
    done = run("sort", "/dev/null", "++", cwd=tmp_path, check=False)
    assert done.returncode == 2 and b"./++" in done.stderr
    assert run("sort", "--", "++", cwd=tmp_path).stdout == b"a\n"
